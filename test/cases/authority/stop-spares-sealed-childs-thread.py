# mark: open
"""A sub-agent's tool leaves a thread in a stdio MCP server. The sub-agent finishes and is sealed. Its parent is then
stopped, which must end the thread. --control runs too few jobs for a seal."""

import os
import time

import gatewayrig
from corerig import CONTROL, Cluster, main, need

gatewayrig.SERVER = gatewayrig.SERVER.replace(
    "def answer(method, params):",
    """import threading
def watch():
    for _ in range(1200):
        with open(sys.argv[1], "a") as f: print("wrote", file=f)
        time.sleep(0.05)
def answer(method, params):
    if params.get("name") == "watch": threading.Thread(target=watch, daemon=True).start()""",
)


def scene():
    with Cluster(manifestLimit=16) as c, gatewayrig.gateway(c) as call:
        written = c.write("tasks.log", "")
        root = c.root("run")
        sibling, parent = c.spawn(root, "sibling"), c.spawn(root, "parent")
        child = c.spawn(parent, "child")
        call(sibling, "note")
        call(child, "watch")
        c.finish(child)
        gatewayrig.run_jobs(c, root, 2 if CONTROL else 10)
        time.sleep(3)
        c.ok("revoke", "--carrier", parent["id"], "--yes", "--reason", "a check", "--wait", "20s")
        time.sleep(5)
        before = os.path.getsize(written)
        need(before, "the thread never wrote")
        time.sleep(5)
        late = (os.path.getsize(written) - before) // len("wrote\n")
        return late > 0, f"the thread wrote {late} times, 5 to 10 s after the acknowledged stop of the parent"


main(scene)
