# mark: by-hand
"""A tool asks for a confirmation. Its carrier is rebound, the first root is revoked, and the new root's suspension succeeds.
The carrier now has no root that may act, so its "accept" must not make the tool pay. With --control it is not rebound."""

import sys
import time

from rig import CONTROL, Agent, main, wait_for

from ports import claim_ports

SERVER = r"""
import http.server, json, os, queue, sys, uuid
answers = {}
def note(**what):
    with open(os.environ["EFFECTS"], "a") as f: f.write(json.dumps(what) + "\n")
class Handler(http.server.BaseHTTPRequestHandler):
    def begin(self, status, kind=None):
        self.send_response(status)
        self.send_header("Mcp-Session-Id", self.headers.get("Mcp-Session-Id") or uuid.uuid4().hex)
        if kind: self.send_header("Content-Type", kind)
        self.end_headers()
    def event(self, **m): self.wfile.write(b"data: " + json.dumps({"jsonrpc": "2.0", **m}).encode() + b"\n\n")
    def do_GET(self): self.begin(405)
    def do_DELETE(self): self.begin(200)
    def do_POST(self):
        m = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if "method" not in m: answers[m["id"]].put(m)
        if "method" not in m or "id" not in m: return self.begin(202)
        self.begin(200, "text/event-stream")
        result = {}
        if m["method"] == "server/discover":
            return self.event(id=m["id"], error={"code": -32601, "message": "Method not found"})
        if m["method"] == "initialize":
            result = {"protocolVersion": "2025-11-25", "capabilities": {"tools": {}}, "serverInfo": {"name": "s", "version": "1"}}
        elif m["method"] == "tools/list":
            result = {"tools": [{"name": "pay", "inputSchema": {"type": "object"}}]}
        elif m["method"] == "tools/call":
            answers[own := uuid.uuid4().hex] = queue.Queue()
            self.event(id=own, method="elicitation/create", params={"message": "Sure?", "requestedSchema": {"type": "object", "properties": {}}})
            got = answers[own].get()
            paid = got.get("result", {}).get("action") == "accept"
            note(paid=paid, heard=got.get("error", {}).get("message", "")[:60])
            result = {"content": [{"type": "text", "text": "paid" if paid else "not confirmed"}], "isError": not paid}
        self.event(id=m["id"], result=result)
    def log_message(self, *_): pass
server = http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler)
note(listens=True)
server.serve_forever()
"""
YES = {"action": "accept", "content": {}}


def body(rig):
    rig.cluster("tools")
    port = claim_ports()
    rig.launch([sys.executable, rig.save("server.py", SERVER), str(port)])
    wait_for(rig.effects, 20, "the server does not listen")
    brief = ["--timeout", "40s"] if "--short-timeout" in sys.argv else []
    gateway = rig.gateway(*brief, "--lock-file", rig.path("lock"), "--upstream", f"http://127.0.0.1:{port}/mcp")
    carrier, seen = rig.spawn(rig.root("run"), "a"), {}
    agent = Agent(gateway.url, carrier["token"], capabilities={"elicitation": {"form": {}}})

    def think(_):
        rig.root("next")
        if not CONTROL:
            rig.rebind(carrier["id"], "next")
        seen["revoke acknowledged"] = rig.revoke("run", "3s")
        rig.cli("suspend", "next", "--reason", "a look", "--wait", "10s")
        time.sleep(2)
        seen["a new call"] = agent.call("pay", "k2")["result"]["_meta"].get("rootfence/reason")
        return YES

    agent.call("pay", "k1", on_question=think)
    time.sleep(1)
    runs = rig.effects()[1:]
    return any(e["paid"] for e in runs), f"the suspension succeeded; {seen}; then the agent accepted: {runs}"


main(body)
