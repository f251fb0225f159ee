# mark: fixed
"""The credential of a server at a URL has expired, and a login proxy answers a tool's call with a 303 to its page. No tool runs.
With --control the redirect is a 302."""

import http.server
import json
import os
import threading

from rig import CONTROL, Agent, main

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

    def call(self, _):
        self.head(302 if CONTROL else 303, {"Location": "/login", "Content-Length": 0})


def body(rig):
    rig.cluster("tools")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Server)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    headers = rig.save("headers", "Authorization: Bearer " + os.urandom(16).hex() + "\n")
    os.chmod(headers, 0o600)
    gateway = rig.gateway("--upstream", f"http://127.0.0.1:{server.server_port}/mcp", "--credential-file", headers)
    Agent(gateway.url, rig.spawn(rig.root("run"), "payer")["token"], "2026-07-28").call("pay", "k")
    rig.revoke("run", "5s")
    outcomes = [row["outcome"] for row in rig.ledger("run")]
    return "committed" in outcomes, f"no tool ran, and the ledger has {outcomes}"


main(body)
