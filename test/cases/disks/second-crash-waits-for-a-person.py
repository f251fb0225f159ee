"""One sink is down. A second is killed, and started again on its own disk. --control stops the second cleanly."""

import sys
import time

from nodes import Cluster, give_up

with Cluster() as c:
    token = c.carrier("run")
    c.kill("sink-0")
    c.commit(token, "first", seconds=30)[0] is None or give_up("no effect with one node down")
    time.sleep(2)
    c.stop("sink-1") if "--control" in sys.argv else c.kill("sink-1")
    c.start("sink-1")
    reason = c.commit(token, "second", seconds=20)[0]
    print("with two of three sinks running, an effect is", reason or "committed")
    sys.exit(1 if reason else 0)
