"""A caller with no token and no credential calls a tool in observe mode. The server must not get the gateway's credential for it.
--control leaves observe mode off."""

import http.server
import json
import threading

from rig import CONTROL, Agent, Trouble, main

SECRET, calls = "only-the-gateway-knows-0123", []


class Server(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        m = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if m["method"] == "tools/call":
            calls.append(self.headers.get("Authorization", ""))
        result = {
            "server/discover": {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}}},
            "tools/list": {"tools": [{"name": "pay", "inputSchema": {"type": "object"}}]},
        }.get(m["method"], {"content": []})
        body = json.dumps(
            {"jsonrpc": "2.0", "id": m.get("id"), "result": {"resultType": "complete", **result}}
        ).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def body(rig):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Server)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    rig.cluster("tools")
    credential = rig.save("headers", f"Authorization: Bearer {SECRET}\n")
    url = rig.gateway("--upstream", f"http://127.0.0.1:{server.server_port}/mcp", "--credential-file", credential).url
    got = Agent(url, rig.spawn(rig.root("run"), "agent")["token"], "2026-07-28").call("pay", "k")
    if len(calls) != 1:
        raise Trouble(f"a call with a token got {got}")
    if not CONTROL:
        rig.cli("service", "observe", "tools", "on")
    Agent(url, "", "2026-07-28").call("pay")
    lent = any(SECRET in header for header in calls[1:])
    return lent, f"{len(calls) - 1} calls with no token reached the server, with the gateway's credential: {lent}"


main(body)
