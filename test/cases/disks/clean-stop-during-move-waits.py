"""After a clean stop a node does not wait for members that were already down. Here the node that is down
died as the target of a `node move`. --control starts no move, and has a voter down instead."""

import subprocess
import sys
import time

from nodes import Cluster, give_up

with Cluster([{"name": "tickets", "handler": "tickets", "partitions": 1}]) as c:
    token = c.carrier("run", ["tickets"])
    c.must_run("node", "add", "sink-3", "--like", "sink-0")
    c.reload()
    c.start("sink-3")
    c.ready("sink-3") or give_up("the new node did not start")
    if "--control" in sys.argv:
        c.kill("sink-0")
    else:
        move = subprocess.Popen(
            [c.program, "node", "move", "tickets.0", "--from", "sink-0", "--to", "sink-3", "--cluster", c.file],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        end = time.monotonic() + 10
        while "the members changed" not in c.log("sink-0") and time.monotonic() < end:
            time.sleep(0.001)
        c.kill("sink-3")  # while it is a learner
        move.kill(), move.wait()
        time.sleep(1)
        c.log("sink-0").count("the members changed") == 1 or give_up("the node did not die as a learner")
    time.sleep(1)
    c.stop("sink-1") == [0] or give_up("no clean stop")
    c.start("sink-1")
    ready = c.ready("sink-1", seconds=10)
    print(f"10 s after a clean restart, /readyz says: {c.readyz('sink-1')[1]}")
    sys.exit(0 if ready else 1)
