# mark: fixed
"""A server at a URL has begun a call's stream, and sends an error with no id there, as JSON-RPC has it do for another message
that it cannot read. The tool works on for 8 s. With --control that event is a log message."""

import http.server
import json
import os
import threading
import time

from rig import CONTROL, Agent, main, wait_for

acted = []
LISTS = {
    "server/discover": {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}}},
    "tools/list": {"tools": [{"name": "pay", "inputSchema": {"type": "object"}}]},
}


class Server(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def head(self, status, headers):
        self.send_response(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()

    def do_POST(self):
        asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if asked["method"] == "tools/call":
            return self.call(asked["id"])
        reply = json.dumps({"jsonrpc": "2.0", "id": asked["id"], "result": LISTS[asked["method"]]}).encode()
        self.head(200, {"Content-Type": "application/json", "Content-Length": len(reply)})
        self.wfile.write(reply)

    def call(self, id):
        self.close_connection = True
        self.head(200, {"Content-Type": "text/event-stream", "Connection": "close"})
        log = {"method": "notifications/message", "params": {"level": "error", "data": "a bad message"}}
        self.event(log if CONTROL else {"id": None, "error": {"code": -32600, "message": "Invalid Request"}})
        time.sleep(8)
        acted.append(time.time())
        self.event({"id": id, "result": {"resultType": "complete", "content": []}})

    def event(self, message):
        self.wfile.write(f"data: {json.dumps({'jsonrpc': '2.0', **message})}\n\n".encode())


def body(rig):
    rig.cluster("tools")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Server)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    headers = rig.save("headers", "Authorization: Bearer " + os.urandom(16).hex() + "\n")
    os.chmod(headers, 0o600)
    gateway = rig.gateway("--upstream", f"http://127.0.0.1:{server.server_port}/mcp", "--credential-file", headers)
    Agent(gateway.url, rig.spawn(rig.root("run"), "payer")["token"], "2026-07-28").call("pay", "k")
    acknowledged, at = rig.revoke("run"), time.time()
    wait_for(lambda: acted, 15, "the tool did not act")
    outcomes = [row["outcome"] for row in rig.ledger("run")]
    wrong = (acknowledged and acted[0] > at) or "refused" in outcomes
    return wrong, f"the tool acted {acted[0] - at:.1f} s after the revoke's answer, and the ledger has {outcomes}"


main(body)
