"""A poll is answered while another root's call is under way.

A shared server has unique task ids, and gives the present time as createdAt. One root polls its task while another root's
plain call runs for 20 s. Both clients accept tasks. --control has a server whose createdAt stands.
"""

import contextlib
import json
import threading
import time

import helperrig
from helperrig import start
from rig import CONTROL, main, wait_for


def body(rig):
    if not CONTROL:
        helperrig.SERVER = helperrig.SERVER.replace(
            'return tasks[params["taskId"]] if',
            'return {**tasks[params["taskId"]], "createdAt": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())} if',
        )
    connect = start(rig, "--shared-process")
    poller, other = (connect(rig.spawn(rig.root(name), "a")["token"], True) for name in ("run", "other"))
    handle = poller.call("do", "k", {"task": "completed"})["result"]["taskId"]

    def long_call():
        with contextlib.suppress(OSError):
            other.call("do", "long", {"before": 20})

    threading.Thread(target=long_call, daemon=True).start()
    wait_for(lambda: "other/1/1" in rig.cli("permit", "list").stdout, 20, "the long call has no permit")
    time.sleep(1.5)
    answers = [poller.ask("tasks/get", taskId=handle) for _ in range(3)]
    refused = [a for a in answers if "error" in a]
    return bool(refused), f"{len(refused)} of 3 polls were refused: {json.dumps(answers[-1])[:220]}"


main(body)
