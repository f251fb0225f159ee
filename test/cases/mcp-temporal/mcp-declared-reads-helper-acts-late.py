"""No helper acts after the acknowledgement, also if the declaration of its read is false.

A read under --reads-have-no-effects starts a process that writes, and the gateway is paused before the read's answer.
--control leaves the declaration out.
"""

import contextlib
import signal
import sys
import threading

import helperrig
from rig import CONTROL, Agent, main, wait_for

SERVER = helperrig.SERVER.replace('"tools/call"', '"prompts/get"').replace('{"tools": {}, ', '{"prompts": {}, ')


def body(rig):
    rig.cluster("tools")
    if not CONTROL:
        rig.cli("service", "declare", "tools", "--reads-have-no-effects")
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--", sys.executable, rig.save("server.py", SERVER))
    agent = Agent(gateway.url, rig.spawn(rig.root("run"), "agent")["token"], "2026-07-28")
    agent.ask("prompts/get", name="start")
    wait_for(lambda: not rig.cli("permit", "list", "--json").stdout.strip(), 20, "the start's permit has not ended")

    def read():
        with contextlib.suppress(OSError):
            agent.ask("prompts/get", name="slow", arguments={"helper": 90, "after": 90})

    threading.Thread(target=read, daemon=True).start()
    wait_for(rig.effects, 20, "the helper has not started")
    gateway.send_signal(signal.SIGSTOP)
    try:
        return helperrig.stop(rig, "revoke", wait="40s")
    finally:
        gateway.kill()


main(body)
