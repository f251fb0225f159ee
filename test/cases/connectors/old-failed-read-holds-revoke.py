# mark: fixed
"""Reads are declared to have no effects. A stdio server answers one with -32603, and starts nothing. The gateway is
killed 10 s later, with no call under way. The revoke must need no person. With --control the read gets a result."""

import sys
import time

import helperrig
import taskrig
from rig import CONTROL, Agent, main

SERVER = helperrig.SERVER.replace(
    "def serve(m):",
    """def serve(m):
    if m["method"] == "resources/read" and m["params"]["uri"].endswith("missing"):
        with lock: print(json.dumps({"jsonrpc": "2.0", "id": m["id"], "error": {"code": -32603, "message": "ENOENT"}}), flush=True)
        return""",
)


def body(rig):
    rig.cluster("tools")
    rig.cli("service", "declare", "tools", "--reads-have-no-effects")
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--", sys.executable, rig.save("server.py", SERVER))
    reader = Agent(gateway.url, rig.spawn(rig.root("run"), "reader")["token"], "2026-07-28")
    reader.ask("resources/read", uri="file:///there" if CONTROL else "file:///missing")
    time.sleep(10)
    gateway.kill()
    ended = rig.revoke("run", "15s")
    left = [p["operation"] for p in taskrig.permits(rig)]
    return not ended, f"the revoke is {'acknowledged' if ended else 'pending after 15 s'}; open permits: {left}"


main(body)
