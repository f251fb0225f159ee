"""A tool quotes the credential from before a rotation, at a gateway that has been given another API key.

--control keeps the API key."""

import http.server
import json
import threading

from rig import CONTROL, Agent, main, wait_for

OLD = "the-former-credential-0123"
RESULTS = {
    "server/discover": {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}}},
    "tools/list": {"tools": [{"name": "history", "inputSchema": {"type": "object"}}]},
    "tools/call": {"content": [{"type": "text", "text": "the first request had " + OLD}]},
}


class Tools(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        reply = {"error": {"code": -32601, "message": "Method not found"}}
        if message["method"] in RESULTS:
            reply = {"result": {"resultType": "complete", **RESULTS[message["method"]]}}
        body = json.dumps({"jsonrpc": "2.0", "id": message.get("id"), **reply}).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def body(rig):
    tools = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Tools)
    threading.Thread(target=tools.serve_forever, daemon=True).start()
    rig.cluster("tools")
    token = rig.spawn(rig.root("run"), "agent")["token"]

    def start(secret, *flags):
        file = rig.save("headers", "Authorization: Bearer " + secret)
        url = f"http://127.0.0.1:{tools.server_port}/mcp"
        return rig.gateway("--upstream", url, "--credential-file", file, "--lock-file", rig.path("lock"), *flags)

    first = start(OLD)
    first.terminate()
    first.wait(30)
    key = rig.cli("key", "create", "gateway", "--role", "service:tools").stdout.split()[-1]
    second = start("the-next-credential-4567", *([] if CONTROL else ["--key", key]))
    agent = Agent(second.url, token, "2026-07-28")
    text = wait_for(
        lambda: (t := agent.call("history")["result"]["content"][0]["text"]).startswith("the first") and t,
        30,
        "the tool does not answer",
    )
    return OLD in text, f"the agent read: {text}"


main(body)
