# mark: open
"""A server at a URL counts its tasks, and forgets each on giving its result. The agent must get that result.
With --control the ids are random."""

import sys

from rig import CONTROL, Agent, main, wait_for

from ports import claim_ports

SERVER = r"""
import http.server, json, os, sys
tasks, NOW = {}, "2026-01-01T00:00:00Z"
def answer(method, params):
    if method == "initialize":
        offered = {"tools": {}, "tasks": {"requests": {"tools": {"call": {}}}}}
        return {"protocolVersion": "2025-11-25", "capabilities": offered, "serverInfo": {"name": "s", "version": "1"}}
    if method == "tools/call":
        task = tasks[sys.argv[2]] = {"taskId": sys.argv[2], "status": "working", "createdAt": NOW, "lastUpdatedAt": NOW, "ttl": None}
        return {"task": task}
    if method == "tasks/get":
        return tasks[params["taskId"]]
    if method == "tasks/result":
        return tasks.pop(params["taskId"]) and {"content": []}
    return {"tools/list": {"tools": [{"name": "work", "inputSchema": {"type": "object"}}]}, "ping": {}}[method]
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        m = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        try: reply = {"result": answer(m["method"], m.get("params", {}))}
        except KeyError: reply = {"error": {"code": -32602, "message": "not found"}}
        self.send_response(200 if "id" in m else 202)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        if "id" in m: self.wfile.write(json.dumps({"jsonrpc": "2.0", "id": m["id"], **reply}).encode())
    def log_message(self, *_): pass
server = http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler)
with open(os.environ["EFFECTS"], "a") as f: print("{}", file=f)
server.serve_forever()
"""


def body(rig):
    rig.cluster("tools")
    port, name = claim_ports(), "0f8fad5b-d9cb-469f-a165-70867728950e" if CONTROL else "1"
    rig.launch([sys.executable, rig.save("server.py", SERVER), str(port), name])
    wait_for(rig.effects, 20, "the server does not listen")
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--upstream", f"http://127.0.0.1:{port}/mcp")
    agent = Agent(gateway.url, rig.spawn(rig.root("run"), "a")["token"])
    task = agent.ask("tools/call", name="work", arguments={}, task={})["result"]["task"]["taskId"]
    got = agent.ask("tasks/result", taskId=task)
    return "result" not in got, f"tasks/result gave {got}"


main(body)
