"""A server that offers no tasks gives one unasked, after the root was revoked. Its helper acts after the acknowledgement.

The task has failed and left a helper, and a person truthfully settles it. --own gives the root its own process.
--control has a server that offers tasks.
"""

import re
import sys
import threading
import time

import helperrig
from helperrig import start, stop
from rig import CONTROL, main


def body(rig):
    if not CONTROL:
        helperrig.SERVER = helperrig.SERVER.replace('"io.modelcontextprotocol/tasks": {}', "")
    connect = start(rig, *([] if "--own" in sys.argv else ["--shared-process"]))
    agent = connect(rig.spawn(rig.root("run"), "a")["token"])
    agent.call("do", "warm")
    call = threading.Thread(target=agent.call, args=("do", "k", {"before": 3, "helper": 40, "task": "failed"}))
    call.start()
    time.sleep(1)
    rig.revoke("run", "100ms")
    call.join()
    time.sleep(2)
    said = rig.cli("permit", "list").stdout
    first = min(re.findall(r"[0-9a-f]{16}-tools\.0-\d+", said), key=lambda p: int(p.rsplit("-", 1)[1]))
    rig.cli("permit", "settle", first, "--outcome", "unknown", "--upstream-finished", "--note", "the task is over")
    return stop(rig, "revoke")


main(body)
