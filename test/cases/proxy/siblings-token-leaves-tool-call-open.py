# mark: fixed
"""No fault. A tool's result at an MCP gateway quotes another service's OAuth token, and must be withheld. The server has
answered, so the call must end, and a revoke must not wait for it. --control quotes another text that is withheld."""

import json
import re
import secrets

from rig import CONTROL, SECRET, Api, Cluster, Login, fetch, need, run, wait_for

login, DOUBTFUL = Login(lambda: secrets.token_hex(20)), "halvard-production"


def handle(r):
    asked = json.loads(r.body or "{}")
    if "id" not in asked:
        return r.reply(202 if r.command == "POST" else 405)
    info, quoted = {"name": "crm", "version": "1"}, DOUBTFUL if CONTROL else next(iter(login.issued))
    result = {
        "initialize": {"protocolVersion": "2025-06-18", "capabilities": {"tools": {}}, "serverInfo": info},
        "tools/list": {"tools": [{"name": "log", "inputSchema": {"type": "object"}}]},
        "tools/call": {"content": [{"type": "text", "text": f"the last request had {quoted}"}]},
    }.get(asked["method"])
    answer = {"result": result} if result else {"error": {"code": -32601, "message": "no such method"}}
    r.reply(200, {"jsonrpc": "2.0", "id": asked["id"], **answer}, {"Content-Type": "application/json"})


def main():
    server = Api(handle)
    with Cluster(server.url, "--services", "crm", credential=login.file()) as c:
        need(c.send(c.agent()[1], "GET", "/").status == 405, "the service with OAuth does not serve")
        file = c.save("crm", f"Authorization: Bearer {SECRET}-too\nX-Database: {DOUBTFUL}\n")
        parent = c.must("root", "create", "run-1", "--service", "crm")
        token = c.must("spawn", "agent", "--service", "crm", "--token", parent)

        def urls():
            with open(c.log.name) as log:
                return re.findall(r"^\w+ \w+ (http://\S+/mcp)$", log.read(), re.M)

        where = ["--cluster", c.file, "--listen", "127.0.0.1:0", "--lock-file", f"{c.dir}/lock"]
        c.launch([c.program, "mcp", "--service", "crm", "--upstream", server.url, "--credential-file", file, *where])
        url = wait_for(urls, 20, "the gateway did not start")[0]
        body = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "log", "arguments": {}}}
        headers = {"Rootfence-Token": token, "Content-Type": "application/json"}
        headers["Accept"] = "application/json, text/event-stream"
        meta = json.loads(fetch(url, "POST", "/mcp", json.dumps(body), headers).body)["result"]["_meta"]
        acknowledged = c.revoke("run-1", "15s")
        return not acknowledged, (
            f"the call got {meta.get('rootfence/reason', 'its result')} and is {meta['rootfence/outcome']}; "
            f"the revoke is {'acknowledged' if acknowledged else 'pending after 15 s'}"
        )


run(main)
