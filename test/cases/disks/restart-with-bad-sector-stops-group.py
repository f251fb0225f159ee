# mark: fixed
"""A whole group stops cleanly. The first member to start has a bad sector in its log (EIO by strace). `status` says so,
and the operator restarts it, cleanly again. The two sound members then start. Nothing has crashed, so they must serve.
--control leaves that restart out."""

import glob

from disks import *

shutil.which("strace") or give_up("there is no strace")
with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    c.receipt(token, "first")
    time.sleep(1)
    c.stop("sink-0") + c.stop("sink-1", "sink-2") == [0, 0, 0] or give_up("the sinks did not stop cleanly")
    segment = max(glob.glob(c.data("sink-0", "log", "*")), default=None) or give_up("there is no log")
    fault = ["strace", "-D", "-qq", "-f", "-o", os.devnull, "-P", segment]
    fault += ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
    nodes.Cluster.start(c, "sink-0", prefix=fault)
    until(lambda: "sink-0 has lost entries or cannot read them" in c.run("status")[1], "status shows no damage")
    if not CONTROL:
        c.stop("sink-0") == [0] or give_up("the damaged sink did not stop cleanly")
        nodes.Cluster.start(c, "sink-0", prefix=fault)
    c.start("sink-1", "sink-2")
    reason = c.commit(token, "second", seconds=20)[0]
    all(map(c.up, c.sinks)) or give_up("a sink has ended")
    reason and print(c.run("status")[1].split("\n\n")[-1])
    finish([f"with two sound sinks, an effect gets {reason}"] * bool(reason), "the group serves")
