"""A helper of a task that was cancelled (or, with --failed, failed) is still waited for once a person has settled the task.

The task starts a helper, such as a browser, and ends. The person's word is true: the task is over. The root is then suspended,
or with --shared revoked at a shared process. --control lets the task complete, so that the resolver settles it.
"""

import re
import sys
import time

from helperrig import start, stop
from rig import CONTROL, main

SHARED, FAILED = "--shared" in sys.argv, "--failed" in sys.argv


def body(rig):
    connect = start(rig, *(["--shared-process"] if SHARED else []))
    agent = connect(rig.spawn(rig.root("run"), "a")["token"], True)
    status = "completed" if CONTROL else "failed" if FAILED else "working"
    task = agent.call("do", "k", {"helper": 40, "task": status})["result"]["taskId"]
    if status == "working":
        agent.ask("tasks/cancel", taskId=task)
    time.sleep(2)
    if not CONTROL:
        said = rig.cli("permit", "list").stdout
        first = min(re.findall(r"[0-9a-f]{16}-tools\.0-\d+", said), key=lambda p: int(p.rsplit("-", 1)[1]))
        rig.cli("permit", "settle", first, "--outcome", "unknown", "--upstream-finished", "--note", "the task is over")
    time.sleep(2)
    return stop(rig, "revoke" if SHARED else "suspend")


main(body)
