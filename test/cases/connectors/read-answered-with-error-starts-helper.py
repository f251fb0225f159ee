# mark: fixed
"""A declared read is answered with -32603, and the server works on and starts a helper, which must not act after the
revoke is acknowledged. A rebound sibling keeps the process alive. With --control the helper comes before the answer."""

import sys

import helperrig
from rig import CONTROL, Agent, main, wait_for

SERVER = helperrig.SERVER.replace(
    "def serve(m):",
    """def serve(m):
    if m["method"] == "resources/read":
        early = m["params"]["uri"].endswith("early")
        if early: helper()
        with lock: print(json.dumps({"jsonrpc": "2.0", "id": m["id"], "error": {"code": -32603, "message": "slow"}}), flush=True)
        time.sleep(5)
        if not early: helper()
        return""",
)


def body(rig):
    helperrig.cluster_with_old_declaration(rig)  # It needs ROOTFENCE_0_7.
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--", sys.executable, rig.save("server.py", SERVER))
    root = rig.root("run")
    sibling = rig.spawn(root, "sibling")
    Agent(gateway.url, sibling["token"], "2026-07-28").call("do")
    rig.root("next")
    rig.rebind(sibling["id"], "next")
    reader = Agent(gateway.url, rig.spawn(root, "reader")["token"], "2026-07-28")
    reader.ask("resources/read", uri="file:///early" if CONTROL else "file:///late")
    wait_for(rig.effects, 20, "no helper came")
    return helperrig.stop(rig, "revoke")


main(body)
