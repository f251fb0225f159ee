# mark: fixed
"""At a shared stdio process, a declared read is answered with -32603. Later, another root starts a helper. The revoke of
the first root must not wait for that helper. With --control the read gets a result."""

import sys
import time

import helperrig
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
    server = [sys.executable, rig.save("server.py", SERVER)]
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--shared-process", "--", *server)
    reader, other = (Agent(gateway.url, rig.spawn(rig.root(r), "a")["token"], "2026-07-28") for r in ("run", "other"))
    reader.ask("resources/read", uri="file:///there" if CONTROL else "file:///missing")
    time.sleep(5)
    other.call("do", arguments={"helper": 40})
    ended = rig.revoke("run", "15s")
    return not ended, f"the revoke of the root that only read is {'acknowledged' if ended else 'pending after 15 s'}"


main(body)
