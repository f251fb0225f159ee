# mark: open
"""A tool answers and leaves a thread that writes. The thread must not write after its carrier's stop is acknowledged.

A sibling has a task of a minute in the same process. With --rebound the sibling is rebound, and the root is revoked.
With --control the sibling has only made a call.
"""

import sys
import time

import taskrig
from rig import CONTROL, main


def body(rig):
    agent = taskrig.start(rig)
    root = rig.root("run")
    looper, sibling = rig.spawn(root, "looper"), rig.spawn(root, "sibling")
    whom = ["--carrier", looper["id"]]
    agent(sibling["token"]).call("count")
    if "--rebound" in sys.argv:
        rig.root("next")
        rig.rebind(sibling["id"], "next")
        whom = ["run"]
    elif not CONTROL:
        agent(sibling["token"]).ask("tools/call", name="work", arguments={"seconds": 60})["result"]["taskId"]
    agent(looper["token"]).call("watch")
    done = rig.cli("revoke", *whom, "--reason", "it loops", "--yes", "--wait", "10s", must=False)
    at = time.time()
    time.sleep(6)
    late = [e for e in rig.effects() if e.get("did") == "watch" and e["at"] > at + 3]
    return done.returncode == 0 and late, f"revoke exited {done.returncode}, and {len(late)} writes came over 3 s later"


main(body)
