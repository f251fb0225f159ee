"""An MCP server of protocol 2026-07-28 whose tasks have random ids, on stdio or at a URL, and calls to the authority."""

import http.client
import json
import os
import sys
import time
import urllib.parse

from rig import TASK_CLIENT, Agent, Trouble, wait_for

from patience import PATIENCE, TRY_AGAIN
from ports import claim_ports

# `confirm` is a task that asks first and acts if it is accepted. `work` is a task of `seconds`, announced after `delay`.
# `watch` answers at once, and leaves a thread that writes every 10 ms. `count` keeps a number in the process.
SERVER = r"""
import http.server, json, os, sys, threading, time, uuid
tasks, lock, count = {}, threading.Lock(), [0]
def text(what): return {"content": [{"type": "text", "text": str(what)}]}
def note(**what):
    with open(os.environ["EFFECTS"], "a") as f: f.write(json.dumps({"at": time.time(), **what}) + "\n")
def watch():
    for _ in range(6000):
        note(did="watch")
        time.sleep(0.01)
def answer(method, params):
    if method == "server/discover":
        return {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}, "extensions": {"io.modelcontextprotocol/tasks": {}}}}
    if method == "tools/list":
        return {"tools": [{"name": n, "inputSchema": {"type": "object"}} for n in ("confirm", "work", "watch", "count")]}
    if method == "tools/call":
        name, a = params["name"], params.get("arguments", {})
        note(called=name)
        if name == "watch":
            threading.Thread(target=watch, daemon=True).start()
        if name in ("watch", "count"):
            count[0] += 1
            return text(count[0])
        time.sleep(a.get("delay", 0))
        now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        task = {"taskId": str(uuid.uuid4()), "status": "working", "createdAt": now, "lastUpdatedAt": now, "ttlMs": 86400000}
        tasks[task["taskId"]] = kept = dict(task)
        if name == "confirm":
            question = {"method": "elicitation/create", "params": {"message": "Sure?", "requestedSchema": {"type": "object", "properties": {}}}}
            kept.update(status="input_required", inputRequests={"q": question})
        else:
            threading.Timer(a.get("seconds", 0.2), lambda: (note(did="work"), kept.update(status="completed", result=text("done")))).start()
        return {"resultType": "task", **task}
    task = tasks[params["taskId"]]
    if method == "tasks/update" and task["status"] == "input_required":
        action = params["inputResponses"]["q"]["action"]
        note(answered=action)
        del task["inputRequests"]
        task.update(status="completed", result=text("done" if action == "accept" else "the user said no"))
    return task if method == "tasks/get" else {}
def reply(m):
    try: body = {"result": {"resultType": "complete", **answer(m["method"], m.get("params", {}))}}
    except KeyError: body = {"error": {"code": -32602, "message": "not found"}}
    return json.dumps({"jsonrpc": "2.0", "id": m.get("id"), **body}).encode()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = reply(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
    def log_message(self, *_): pass
if len(sys.argv) > 1:
    server = http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler)
    note(listens=True)
    server.serve_forever()
for line in sys.stdin:
    m = json.loads(line)
    if "id" in m: threading.Thread(target=lambda m=m: os.write(1, reply(m) + b"\n"), daemon=True).start()
"""


def start(rig, *flags, at_url=False):
    """Starts a cluster, the server and a gateway. Returns a function that makes an agent from a token."""
    rig.cluster("tools")
    server = [sys.executable, rig.save("server.py", SERVER)]
    if at_url:
        port = claim_ports()
        rig.launch([*server, str(port)])
        wait_for(rig.effects, 20, "the server does not listen")
        headers = rig.save("headers", "Authorization: Bearer " + os.urandom(16).hex() + "\n")
        os.chmod(headers, 0o600)
        where = ["--upstream", f"http://127.0.0.1:{port}/mcp", "--credential-file", headers]
    else:
        where = ["--", *server]
    gateway = rig.last_gateway = rig.gateway("--lock-file", rig.path("lock"), *flags, *where)
    return lambda token: Agent(gateway.url, token, "2026-07-28", TASK_CLIENT)


def permits(rig):
    return [json.loads(line) for line in rig.cli("permit", "list", "--json").stdout.splitlines()]


def authority(rig, method, must=True, **body):
    """Returns the reply, which has `refused` if the call failed."""
    node = next(n for n in rig.info["nodes"] if n["role"] == "authority")
    headers = {"Content-Type": "application/json", "Authorization": "Bearer " + rig.info["operatorKey"]}
    end = time.monotonic() + (PATIENCE if must else 9)
    while True:
        line = http.client.HTTPConnection(urllib.parse.urlparse(node["url"]).netloc, timeout=60)
        line.request("POST", "/rootfence.v1.Authority/" + method, json.dumps(body), headers)
        got = line.getresponse()
        reply, why = json.loads(got.read()), got.headers.get("Rootfence-Reason")
        line.close()
        if why not in TRY_AGAIN or time.monotonic() > end:
            break
        time.sleep(0.3)
    if why and must:
        raise Trouble(f"{method}: {reply}")
    return {**reply, "refused": why} if why else reply
