# mark: sometimes
"""A whole group is killed and starts again. One member's log gives EIO (by strace), and the other two are sound.
They must serve. --control leaves the bad sector out."""

import glob
import os
import shutil
import sys

from nodes import Cluster, give_up

shutil.which("strace") or give_up("there is no strace")
with Cluster([{"name": "tickets", "handler": "tickets", "partitions": 1}]) as c:
    token = c.carrier("run", ["tickets"])
    c.commit(token, "first")[0] is None or give_up("no effect")
    c.kill(*c.sinks)
    segment = max(glob.glob(c.data("sink-0", "log", "*")), default=None) or give_up("there is no log")
    fault = ["strace", "-D", "-qq", "-f", "-o", os.devnull, "-P", segment]
    fault += ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
    c.start("sink-0", prefix=[] if "--control" in sys.argv else fault)
    c.start("sink-1", "sink-2")
    reason = c.commit(token, "second", seconds=25)[0]
    all(map(c.up, c.sinks)) or give_up("a sink has ended")
    print("with two sound sinks, an effect is", reason or "committed")
    sys.exit(1 if reason else 0)
