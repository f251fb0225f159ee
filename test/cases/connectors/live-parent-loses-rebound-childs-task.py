# mark: fixed
"""A sub-agent is rebound to a second root, and its first root stays live. It starts a task, and hands the id to its parent,
which must be able to ask for the result. With --control it is not rebound."""

import time

import taskrig
from rig import CONTROL, main


def body(rig):
    agent = taskrig.start(rig, at_url=True)
    parent = rig.spawn(rig.root("run"), "parent")
    child = rig.spawn(parent["token"], "child")
    rig.root("next")
    if not CONTROL:
        rig.rebind(child["id"], "next")
    time.sleep(1)
    task = agent(child["token"]).call("work", "k")["result"]["taskId"]
    time.sleep(2)
    got = agent(parent["token"]).ask("tasks/get", taskId=task)
    return "error" in got, f"nothing was revoked, and the parent got {got.get('error', 'the result')}"


main(body)
