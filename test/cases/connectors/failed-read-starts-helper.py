# mark: fixed
"""A helper that a timed-out read starts must not act after the revoke is acknowledged.

A declared read outlasts --timeout, and then starts a helper. A rebound sibling keeps the root's process alive.
With --control the read starts its helper and answers in time.
"""

import sys

import helperrig
from rig import CONTROL, Agent, main, wait_for

SERVER = helperrig.SERVER.replace('{"tools": {}, ', '{"tools": {}, "resources": {}, ').replace(
    '    if method == "tools/call":',
    """    if method == "resources/read":
        time.sleep(float(params["uri"].split("/")[-1]))
        helper()
        return {"contents": []}
    if method == "tools/call":""",
)


def body(rig):
    helperrig.cluster_with_old_declaration(rig)  # It needs ROOTFENCE_0_7.
    server = [sys.executable, rig.save("server.py", SERVER)]
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--timeout", "2s", "--", *server)
    root = rig.root("run")
    if "--alone" not in sys.argv:
        sibling = rig.spawn(root, "sibling")
        Agent(gateway.url, sibling["token"], "2026-07-28").call("do")
        rig.root("next")
        rig.rebind(sibling["id"], "next")
    reader = Agent(gateway.url, rig.spawn(root, "reader")["token"], "2026-07-28")
    reader.ask("resources/read", uri="file:///0" if CONTROL else "file:///6")
    wait_for(rig.effects, 12)
    return helperrig.stop(rig, "revoke")


main(body)
