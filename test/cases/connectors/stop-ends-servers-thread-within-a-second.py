# mark: by-hand
"""What a carrier began in a stdio server must end with the stop of that carrier.

A tool answers and leaves a thread that writes. A sibling has used the same process. The carrier is then stopped.
With --control no sibling has used the process. Only writes from a second after the acknowledgement count.
"""

import time

import taskrig
from rig import CONTROL, main


def body(rig):
    agent = taskrig.start(rig)
    root = rig.root("run")
    looper, sibling = rig.spawn(root, "looper"), rig.spawn(root, "sibling")
    if not CONTROL:
        agent(sibling["token"]).call("count")
    agent(looper["token"]).call("watch")
    done = rig.cli("revoke", "--carrier", looper["id"], "--reason", "it loops", "--yes", "--wait", "10s", must=False)
    at = time.time()
    time.sleep(4)
    late = [e for e in rig.effects() if e.get("did") == "watch" and e["at"] > at + 1]
    return (
        done.returncode == 0 and late,
        f"the stop exited {done.returncode}, and {len(late)} writes came 1 to 4 s later",
    )


main(body)
