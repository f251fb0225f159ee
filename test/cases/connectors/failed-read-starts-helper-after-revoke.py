# mark: fixed
"""A declared read is answered with -32603, and the server works on. It starts a helper only after the revoke is
acknowledged, and that helper must not act. A rebound sibling keeps the process alive. With --control there is none."""

import sys

import helperrig
from rig import CONTROL, Agent, main, wait_for

SERVER = helperrig.SERVER.replace(
    "def serve(m):",
    """def serve(m):
    if m["method"] == "resources/read":
        with lock: print(json.dumps({"jsonrpc": "2.0", "id": m["id"], "error": {"code": -32603, "message": "slow"}}), flush=True)
        while not os.path.exists(m["params"]["uri"].removeprefix("file://")): time.sleep(0.05)
        time.sleep(3)
        return helper()""",
)


def body(rig):
    helperrig.cluster_with_old_declaration(rig)  # It needs ROOTFENCE_0_7.
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--", sys.executable, rig.save("server.py", SERVER))
    root = rig.root("run")
    if not CONTROL:
        sibling = rig.spawn(root, "sibling")
        Agent(gateway.url, sibling["token"], "2026-07-28").call("do")
        rig.root("next")
        rig.rebind(sibling["id"], "next")
    reader = Agent(gateway.url, rig.spawn(root, "reader")["token"], "2026-07-28")
    reader.ask("resources/read", uri="file://" + rig.path("go-on"))
    acknowledged = rig.revoke("run", "20s")
    rig.save("go-on", "")
    acted = bool(wait_for(rig.effects, 15))
    return acknowledged and acted, f"acknowledged: {acknowledged}; a helper acted afterwards: {acted}"


main(body)
