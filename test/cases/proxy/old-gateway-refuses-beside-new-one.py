# mark: fixed
"""No fault. Two MCP gateways have one credential file, with an unmarked header. The cluster is new, and so is one gateway.
The other is still of 0.6.0. --control begins that line with "public"."""

import json
import os
import re
import time

from rig import CONTROL, SECRET, Api, Cluster, fetch, need, run, wait_for


def handle(r):
    asked = json.loads(r.body or "{}")
    if "id" not in asked:
        return r.reply(202 if r.command == "POST" else 405)
    info = {"name": "crm", "version": "1"}
    result = {
        "initialize": {"protocolVersion": "2025-06-18", "capabilities": {"tools": {}}, "serverInfo": info},
        "tools/list": {"tools": [{"name": "order", "inputSchema": {"type": "object"}}]},
        "tools/call": {"content": [{"type": "text", "text": "ordered"}]},
    }.get(asked["method"])
    answer = {"result": result} if result else {"error": {"code": -32601, "message": "no such method"}}
    r.reply(200, {"jsonrpc": "2.0", "id": asked["id"], **answer}, {"Content-Type": "application/json"})


def main():
    server = Api(handle)
    with Cluster(server.url, "--services", "crm") as c:
        mark = "public " if CONTROL else ""
        file = c.save("crm", f"Authorization: Bearer {SECRET}\n{mark}X-Database: halvard-production\n")
        parent = c.must("root", "create", "run-1", "--service", "crm")
        token = c.must("spawn", "agent", "--service", "crm", "--token", parent)

        def urls():
            with open(c.log.name) as log:
                return re.findall(r"^\w+ \w+ (http://\S+/mcp)$", log.read(), re.M)

        def gateway(program):
            n = len(urls())
            where = ["--cluster", c.file, "--listen", "127.0.0.1:0", "--lock-file", f"{c.dir}/lock-{n}"]
            c.launch([program, "mcp", "--service", "crm", "--upstream", server.url, "--credential-file", file, *where])
            return wait_for(lambda: urls()[n:], 20, "a gateway did not start")[0]

        def call(url):
            body = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "order", "arguments": {}}}
            headers = {"Rootfence-Token": token, "Content-Type": "application/json"}
            headers["Accept"] = "application/json, text/event-stream"
            return fetch(url, "POST", "/mcp", json.dumps(body), headers).body

        old = gateway(os.environ["ROOTFENCE_0_6"])
        need(b"ordered" in call(old), "the old gateway does not serve")
        need(b"ordered" in call(gateway(c.program)), "the new gateway does not serve")
        for _ in range(10):
            time.sleep(1)
            got = call(old)
        return b"ordered" not in got, f"the old gateway answers {got[:200]}"


run(main)
