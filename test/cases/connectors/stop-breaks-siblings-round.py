# mark: fixed
"""A stdio server asks a live carrier for input, with a requestState that only its process can check. While the person
thinks, a sibling that once made a plain call is stopped. The live carrier's call must still run.
With --control nobody is stopped."""

import sys
import time

from rig import CONTROL, TASK_CLIENT, Agent, main

SERVER = r"""
import json, os, sys, uuid
state = str(uuid.uuid4())
def answer(method, params):
    if method == "server/discover":
        return {"result": {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}}}}
    if method == "tools/list":
        return {"result": {"tools": [{"name": n, "inputSchema": {"type": "object"}} for n in ("buy", "search")]}}
    if params["name"] == "buy" and "requestState" not in params:
        question = {"method": "elicitation/create", "params": {"message": "Sure?", "requestedSchema": {"type": "object", "properties": {}}}}
        return {"result": {"resultType": "input_required", "inputRequests": {"q": question}, "requestState": state}}
    if params["name"] == "buy" and params["requestState"] != state:
        return {"error": {"code": -32602, "message": "Invalid or expired requestState"}}
    with open(os.environ["EFFECTS"], "a") as f: print(json.dumps(params["name"]), file=f)
    return {"result": {"resultType": "complete", "content": [{"type": "text", "text": "done"}]}}
for line in sys.stdin:
    if "id" in (m := json.loads(line)):
        print(json.dumps({"jsonrpc": "2.0", "id": m["id"], **answer(m["method"], m.get("params", {}))}), flush=True)
"""
YES = {"q": {"action": "accept", "content": {}}}


def body(rig):
    rig.cluster("tools")
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--", sys.executable, rig.save("server.py", SERVER))
    root = rig.root("run")
    sibling = rig.spawn(root, "sibling")
    Agent(gateway.url, sibling["token"], "2026-07-28").call("search")
    buyer = Agent(gateway.url, rig.spawn(root, "buyer")["token"], "2026-07-28", TASK_CLIENT)
    state = buyer.call("buy", "k")["result"]["requestState"]
    if not CONTROL:
        rig.cli("revoke", "--carrier", sibling["id"], "--reason", "a check", "--yes")
    time.sleep(3)
    seen = []
    for _ in range(3):
        got = buyer.call("buy", "k", requestState=state, inputResponses=YES)
        seen.append(got.get("error", {}).get("message") or got["result"]["content"][0]["text"])
        state = buyer.call("buy", "k").get("result", {}).get("requestState", state)
    bought = rig.effects().count("buy")
    return bought != 1, f"after three tries {bought} orders were made; the live carrier got {seen}"


main(body)
