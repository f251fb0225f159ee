"""A tool starts a helper, the gateway is killed and started again, and the root is revoked. --control gives --lock-file."""

import os
import signal
import sys

from rig import CONTROL, TASK_CLIENT, TASK_SERVER, Agent, Trouble, main


def body(rig):
    rig.cluster("tools")
    flags = ["--lock-file", rig.path("lock")] * CONTROL + ["--", sys.executable, rig.save("server.py", TASK_SERVER)]
    gateway = rig.gateway(*flags)
    got = Agent(gateway.url, rig.spawn(rig.root("run"), "agent")["token"], "2026-07-28", TASK_CLIENT).call(
        "browse", "k"
    )
    if "result" not in got:
        raise Trouble(f"the call got {got}")
    os.kill(gateway.pid, signal.SIGKILL)
    gateway.wait()
    rig.gateway(*flags)
    ended = rig.revoke("run", "25s")
    return not ended, f"the revoke is {'acknowledged' if ended else 'pending after 25 s'}"


main(body)
