"""A helper is waited for also if a person has settled its hold before it came, and then the call that started it.

A call times out at a shared process, and its root is revoked. A person settles the hold while no helper runs. The tool starts one
and ends, and the person settles the call. Both words are true. --control leaves the hold alone.
With --live the root is revoked only at the end, and with --own it has its own process and is suspended: both are right.
"""

import json
import sys
import time

from helperrig import start, stop
from rig import CONTROL, main, wait_for

OWN, LIVE = "--own" in sys.argv, "--live" in sys.argv


def body(rig):
    def settle(operation, note):
        listed = map(json.loads, rig.cli("permit", "list", "--json").stdout.splitlines())
        permit = next(p["permit"] for p in listed if p["operation"] == operation)
        rig.cli("permit", "settle", permit, "--outcome", "unknown", "--upstream-finished", "--note", note)

    connect = start(rig, "--timeout", "2s", *([] if OWN else ["--shared-process"]))
    connect(rig.spawn(rig.root("run"), "a")["token"]).call("do", "k", {"before": 8, "helper": 40})
    if not LIVE and not OWN:
        rig.revoke("run", "1s")
    if rig.effects():
        print("the race was not staged: the helper came too early")
        sys.exit(2)
    if not CONTROL:
        settle("helper processes", "no helper runs")
    wait_for(rig.effects, 20, "the helper did not start")
    settle("do", "the tool has finished")
    time.sleep(2)
    return stop(rig, "suspend" if OWN else "revoke")


main(body)
