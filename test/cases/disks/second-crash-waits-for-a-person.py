# mark: open
"""One sink is down. The machine of a second crashes, and starts again. --control only kills its process."""

import glob
import os
import sys
import tempfile
import time

from nodes import Cluster, give_up

with tempfile.TemporaryDirectory(dir="/dev/shm") as memory, Cluster(env={"sink-1": {"RUNTIME_DIRECTORY": memory}}) as c:
    token = c.carrier("run")
    c.kill("sink-0")
    c.commit(token, "first", seconds=30)[0] is None or give_up("no effect with one node down")
    time.sleep(2)
    c.kill("sink-1")
    if "--control" not in sys.argv:
        for path in glob.glob(f"{memory}/*/*"):
            os.remove(path)
    c.start("sink-1")
    reason = c.commit(token, "second", seconds=20)[0]
    print("with two of three sinks running, an effect is", reason or "committed")
    sys.exit(1 if reason else 0)
