# mark: fixed
"""A stdio server answers input_required, with a requestState that only its process can check. While the person thinks,
other roots need processes. The call's second round must still run. With --control there is room for all."""

import sys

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


def body(rig):
    rig.cluster("tools")
    limit = "1" if "--one-process" in sys.argv else "2"
    flags = ["--lock-file", rig.path("lock"), "--max-processes", "3" if CONTROL else limit]
    gateway = rig.gateway(*flags, "--", sys.executable, rig.save("server.py", SERVER))
    buyer, *others = (
        Agent(gateway.url, rig.spawn(rig.root(r), "a")["token"], "2026-07-28", TASK_CLIENT) for r in "abc"
    )
    buyer.call("buy", "k")
    for other in others:
        other.call("search")
    for _ in range(3):
        state = buyer.call("buy", "k")["result"]["requestState"]
        got = buyer.call("buy", "k", requestState=state, inputResponses={"q": {"action": "accept", "content": {}}})
    bought = rig.effects().count("buy")
    return bought != 1, f"after three tries {bought} orders were made; the key gets {got.get('error', 'a result')}"


main(body)
