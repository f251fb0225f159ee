# mark: open
"""One of three sinks is gone for good, and a second loses its disk. The third runs, and has everything. The commands that
the manual and the refusals name must bring the group back. With --control the second only loses its power."""

import glob
import os
import shutil
import sys
import tempfile
import time

from nodes import Cluster, give_up

services = [{"name": "tickets", "handler": "tickets", "partitions": 1}]
with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
    with Cluster(services, env={"sink-1": {"RUNTIME_DIRECTORY": memory}}, edges=0) as c:
        token = c.carrier("run", ["tickets"])
        c.kill("sink-0")
        c.commit(token, "first", seconds=30)[0] is None or give_up("no effect with one node down")
        c.kill("sink-1")
        for path in glob.glob(f"{memory}/*/*"):
            os.remove(path)
        if "--control" not in sys.argv:
            shutil.rmtree(c.data("sink-1"))
        c.start("sink-1")
        c.must_run("node", "add", "sink-3", "--like", "sink-0")
        c.reload()
        c.start("sink-3")
        time.sleep(5)
        for command in (
            "vouch sink-1 --note sink-0-is-gone --stopped sink-0",
            "vouch sink-2 --note sink-0-is-gone",
            "replace sink-0 sink-3 --dead",
            "remove sink-0 --stopped",
        ):
            print("node", command, "=>", *c.run("node", *command.split(), timeout=25), end="")
            time.sleep(2)
        reason, replay = c.commit(token, "first", seconds=15)
        print(
            "after those commands a replay gets",
            reason or ("its first answer" if replay["replayed"] else "a new effect"),
        )
        sys.exit(1 if reason or not replay["replayed"] else 0)
