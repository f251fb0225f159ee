# mark: fixed
"""A live carrier's tool at a stdio server works for 10 s, which is longer than the gateway's --timeout. Meanwhile a sibling that
once made a plain call is stopped. The tool must still finish. With --control nobody is stopped."""

import sys

from rig import CONTROL, Agent, main, wait_for

SERVER = r"""
import json, os, sys, threading, time
def note(what):
    with open(os.environ["EFFECTS"], "a") as f: print(json.dumps(what), file=f)
def answer(method, params):
    if method == "server/discover":
        return {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}}}
    if method == "tools/list":
        return {"tools": [{"name": n, "inputSchema": {"type": "object"}} for n in ("transfer", "search")]}
    if params.get("name") == "transfer":
        note("debited")
        time.sleep(10)
        note("credited")
    return {"resultType": "complete", "content": [{"type": "text", "text": "done"}]}
def serve(m):
    reply = {"jsonrpc": "2.0", "id": m["id"], "result": answer(m["method"], m.get("params", {}))}
    os.write(1, json.dumps(reply).encode() + b"\n")
for line in sys.stdin:
    if "id" in (m := json.loads(line)): threading.Thread(target=serve, args=(m,), daemon=True).start()
"""


def body(rig):
    rig.cluster("tools")
    server = [sys.executable, rig.save("server.py", SERVER)]
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--timeout", "3s", "--", *server)
    root = rig.root("run")
    sibling = rig.spawn(root, "sibling")
    Agent(gateway.url, sibling["token"], "2026-07-28").call("search")
    Agent(gateway.url, rig.spawn(root, "payer")["token"], "2026-07-28").call("transfer", "k")
    wait_for(rig.effects, 5, "the tool did not begin")
    if not CONTROL:
        rig.cli("revoke", "--carrier", sibling["id"], "--reason", "a check", "--yes")
    done = wait_for(lambda: "credited" in rig.effects(), 15)
    permits = rig.cli("permit", "list", "--json").stdout.splitlines()
    return not done, f"the live carrier's tool has {rig.effects()}, and {len(permits)} permits are open"


main(body)
