# mark: fixed
"""A call that is under way must run to its end under a suspension, or at least work with its key after the resume.

A tool at a URL, with sessions, asks for a confirmation. The root is suspended meanwhile, and the agent accepts.
After the resume the agent repeats the call with its key. With --control nothing is suspended.
With --rebound the carrier is rebound and its first root revoked, in place of the suspension.
"""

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
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--upstream", f"http://127.0.0.1:{port}/mcp")
    carrier, suspends = rig.spawn(rig.root("run"), "a"), not CONTROL and "--rebound" not in sys.argv
    agent = Agent(gateway.url, carrier["token"], capabilities={"elicitation": {"form": {}}})

    def think(_):
        if suspends:
            rig.cli("suspend", "run", "--reason", "a look", "--wait", "2s", must=False)
        elif not CONTROL:
            rig.root("next")
            rig.rebind(carrier["id"], "next")
            rig.revoke("run", "2s")
        return YES

    agent.call("pay", "k1", on_question=think)
    if suspends:
        rig.cli("resume", "run")
    time.sleep(1)
    again = agent.call("pay", "k1", on_question=lambda _: YES)["result"]
    runs, meta = rig.effects()[1:], again["_meta"]
    return sum(e["paid"] for e in runs) != 1, (
        f"the tool's runs: {runs}; the same key then got {again['content'][0]['text']!r}, "
        f"outcome {meta.get('rootfence/outcome')}, replayed {meta.get('rootfence/replayed')}"
    )


main(body)
