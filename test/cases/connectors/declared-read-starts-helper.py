# mark: open
"""The owner declares --reads-have-no-effects, and a read then starts a helper. The declaration is false, and the helper
acts after the acknowledgement. A rebound sibling keeps the process alive. With --control nothing is declared."""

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
    rig.cluster("tools")
    if not CONTROL:
        rig.cli("service", "declare", "tools", "--reads-have-no-effects")
    server = [sys.executable, rig.save("server.py", SERVER)]
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--timeout", "2s", "--", *server)
    root = rig.root("run")
    sibling = rig.spawn(root, "sibling")
    Agent(gateway.url, sibling["token"], "2026-07-28").call("do")
    rig.root("next")
    rig.rebind(sibling["id"], "next")
    reader = Agent(gateway.url, rig.spawn(root, "reader")["token"], "2026-07-28")
    reader.ask("resources/read", uri="file:///8")
    wait_for(rig.effects, 12)
    return helperrig.stop(rig, "revoke")


main(body)
