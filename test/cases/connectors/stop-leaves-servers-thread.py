# mark: fixed
"""What a carrier began in a stdio server must end with the stop of that carrier.

A tool answers and leaves a thread that writes. A sibling has used the same process. The carrier is then stopped.
With --control no sibling has used the process. The kill comes after the acknowledgement, so the gateway's own pace is
the clock: only those writes count that come after it has ended the processes of three revoked roots, one after another.
"""

import os
import time

import taskrig
from rig import CONTROL, main, wait_for

taskrig.SERVER = taskrig.SERVER.replace("note(called=name)", "note(called=name, pid=os.getpid())").replace(
    "for _ in range(6000):", "for _ in range(60000):"
)


def end_another_process(rig, agent, name):
    agent(rig.spawn(rig.root(name), "a")["token"]).call("count")
    pid = [e["pid"] for e in rig.effects() if "pid" in e][-1]
    rig.revoke(name)
    wait_for(lambda: not os.path.exists(f"/proc/{pid}"), 60, "a revoked root's process did not end")


def body(rig):
    def writes():
        return sum(e.get("did") == "watch" for e in rig.effects())

    agent = taskrig.start(rig)
    root = rig.root("run")
    looper, sibling = rig.spawn(root, "looper"), rig.spawn(root, "sibling")
    if not CONTROL:
        agent(sibling["token"]).call("count")
    agent(looper["token"]).call("watch")
    wait_for(writes, 60, "the thread never wrote")
    rig.cli("revoke", "--carrier", looper["id"], "--reason", "it loops", "--yes", "--wait", "60s")
    at = time.time()
    for n in range(3):
        end_another_process(rig, agent, f"other-{n}")
    before, took = writes(), time.time() - at
    time.sleep(3)
    late = writes() - before
    return late > 0, f"three other processes had ended {took:.1f} s after the stop, and {late} writes came later"


main(body)
