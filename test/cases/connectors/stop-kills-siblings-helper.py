# mark: fixed
"""A live carrier's tool starts a helper that works for 6 s. A sibling, whose only call ended before and started no
helper, is then stopped. The helper must do all its work. With --control nobody is stopped."""

import time

import helperrig
from rig import CONTROL, main, wait_for


def body(rig):
    agent = helperrig.start(rig)
    root = rig.root("run")
    builder, sibling = rig.spawn(root, "builder"), rig.spawn(root, "sibling")
    agent(sibling["token"]).call("read")
    agent(builder["token"]).call("do", arguments={"helper": 6})
    wait_for(rig.effects, 10, "no helper came")
    if not CONTROL:
        rig.cli("revoke", "--carrier", sibling["id"], "--reason", "a check", "--yes")
    time.sleep(8)
    worked = rig.effects()[-1]["at"] - rig.effects()[0]["at"]
    return worked < 5, f"the live carrier's helper worked for {worked:.1f} s of 6"


main(body)
