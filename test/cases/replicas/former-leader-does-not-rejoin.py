# mark: fixed
"""A leader is cut off for two seconds while it takes calls, and the cluster becomes healthy again. Later another node
is down, and the former leader's process is killed and started. It must rejoin. --control leaves the cut out."""

import json
import sys
import tempfile
import time

from links import Links, spawn
from nodes import Cluster, b64, give_up

links = Links()
services = [{"name": "tickets", "handler": "tickets", "partitions": 1}]
with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
    env = {f"{role}-{i}": {"RUNTIME_DIRECTORY": memory} for role in ("sink", "authority") for i in range(3)}
    with Cluster(services, env=env, before_bootstrap=links.attach, edges=0) as c:
        token = c.carrier("run", ["tickets"])
        c.commit(token, "first")[0] is None or give_up("no first effect")
        time.sleep(3)
        leader = json.loads(c.run("status", "--json")[1])["groups"][-1]["leader"]
        others = [name for name in c.sinks if name != leader]
        if "--control" not in sys.argv:
            links.cut(leader, *c.names)
        for i in range(12):
            body = {"token": token, "key": f"during-{i}", "payload": b64(b"x")}
            spawn(c.once, c.node[leader]["url"], "Sink/Commit", body)
            time.sleep(0.02)
        time.sleep(2)
        links.mend()
        # Long enough for every replica to checkpoint.
        for i in range(45):
            c.commit(token, f"after-{i}")[0] is None or give_up("no effect after the link was mended")
            time.sleep(1)
        c.run("status")[0] == 0 or give_up("the cluster did not become healthy")

        c.kill(others[0])
        c.commit(token, "one-down", seconds=30)[0] is None or give_up("no effect with one node down")
        time.sleep(2)
        c.kill(leader)
        c.start(leader)
        reason = c.commit(token, "second", seconds=25)[0]
        revoke = c.revoke("run", seconds=5)[0]
        print(
            f"with two of three sinks running, an effect is {reason or 'committed'}, a revoke is",
            f"{revoke or 'acknowledged'}, and {leader} says: {c.readyz(leader)[1]}",
        )
        sys.exit(1 if reason else 0)
