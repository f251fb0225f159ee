# mark: fixed
"""The gateway answers initialize and tools/list from its own copy, so an agent can start while the sinks are away.
The service's nodes are paused for the handshake. With --control they are not."""

import os
import re
import signal
import time

import taskrig
from rig import CONTROL, main


def body(rig):
    agent = taskrig.start(rig, at_url=True)(None)
    sinks = [int(pid) for pid in re.findall(r"^sink-\d+ +tools +(\d+)", open(rig.path("log")).read(), re.M)]
    assert sinks and "result" in agent.ask("tools/list")
    try:
        for pid in [] if CONTROL else sinks:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(2)
        began = time.time()
        got = [agent.ask(method).get("error") for method in ("tools/list",)]
    finally:
        for pid in sinks:
            os.kill(pid, signal.SIGCONT)
    return any(got), f"after {time.time() - began:.1f} s the errors were {got}"


main(body)
