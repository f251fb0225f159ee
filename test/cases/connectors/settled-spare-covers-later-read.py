# mark: fixed
"""With --shared-process a failed read's spare waits for a person, who looks and settles it. The carrier's next read
times out and later starts a helper. That helper must not act after an acknowledged revoke.
With --control there is no first read. With --own each root has its process, and the root is suspended instead."""

import sys
import time

import helperrig
from rig import CONTROL, Agent, main, wait_for
from taskrig import permits

SERVER = helperrig.SERVER.replace('{"tools": {}, ', '{"tools": {}, "resources": {}, ').replace(
    '    if method == "tools/call":',
    """    if method == "resources/read":
        time.sleep(4)
        if "helper" in params["uri"]: helper()
        return {"contents": []}
    if method == "tools/call":""",
)


def body(rig):
    own = "--own" in sys.argv
    helperrig.cluster_with_old_declaration(rig)  # It needs ROOTFENCE_0_7.
    flags = ["--lock-file", rig.path("lock"), "--timeout", "2s", *([] if own else ["--shared-process"])]
    gateway = rig.gateway(*flags, "--", sys.executable, rig.save("server.py", SERVER))
    reader = Agent(gateway.url, rig.spawn(rig.root("run"), "reader")["token"], "2026-07-28")
    if not CONTROL:
        reader.ask("resources/read", uri="file:///slow")
        time.sleep(3)
        for permit in permits(rig):
            rig.cli("permit", "settle", permit["attemptId"], "--outcome", "committed", "--note", "the read is over")
        time.sleep(2)
    reader.ask("resources/read", uri="file:///helper")
    wait_for(rig.effects, 8, "no helper came")
    return helperrig.stop(rig, "suspend" if own else "revoke")


main(body)
