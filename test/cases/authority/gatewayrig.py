"""An MCP gateway for the service crm, in front of a small stdio server, and a way to bring a seal about."""

import contextlib
import json
import os
import re
import subprocess
import sys
import uuid

from corerig import need, request, until

from patience import PATIENCE

SERVER = r"""
import json, subprocess, sys, time, uuid
notes, tasks = [], {}
def text(value): return {"content": [{"type": "text", "text": json.dumps(value)}]}
def answer(method, params):
    if method == "server/discover":
        extensions = {"io.modelcontextprotocol/tasks": {}}
        return {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}, "extensions": extensions}}
    if method == "tools/list":
        return {"tools": [{"name": n, "inputSchema": {"type": "object"}} for n in ("browse", "note", "export")]}
    if method == "tools/call" and params["name"] == "export":
        now, id = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), str(uuid.uuid4())
        task = {"taskId": id, "status": "working", "createdAt": now, "lastUpdatedAt": now, "ttlMs": 86400000}
        tasks[id] = time.time() + 10, task
        return {"resultType": "task", **task}
    if method == "tools/call":
        if params["name"] == "browse":
            subprocess.Popen(["sleep", "40"], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        notes.append(params["name"])
        return text(notes)
    if method.startswith("tasks/"):
        end, task = tasks[params["taskId"]]
        if task["status"] == "working" and (time.time() > end or method == "tasks/cancel"):
            task.update({"status": "completed", "result": text("done")} if time.time() > end else {"status": "cancelled"})
            with open(sys.argv[1], "a") as f: print(task["status"], file=f)
        return task if method == "tasks/get" else {}
    return {}
for line in sys.stdin:
    m = json.loads(line)
    if "id" in m:
        result = {"resultType": "complete", **answer(m["method"], m.get("params", {}))}
        print(json.dumps({"jsonrpc": "2.0", "id": m["id"], "result": result}), flush=True)
"""


@contextlib.contextmanager
def gateway(c):
    """Yields call(carrier, tool). The server writes how each task ended into tasks.log."""
    env = {**os.environ, "ROOTFENCE_CLUSTER": c.file, "XDG_CACHE_HOME": c.dir, "XDG_STATE_HOME": c.dir}
    argv = [c.program, "mcp", "--service", "crm", "--listen", "127.0.0.1:0", "--lock-file", c.dir + "/lock", "--"]
    argv += [sys.executable, c.write("server.py", SERVER), c.write("tasks.log", "")]
    with open(c.write("gateway.log", ""), "w") as log:
        child = subprocess.Popen(argv, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=subprocess.DEVNULL)

    def call(carrier, tool):
        meta = {
            "io.modelcontextprotocol/protocolVersion": "2026-07-28",
            "io.modelcontextprotocol/clientCapabilities": {"extensions": {"io.modelcontextprotocol/tasks": {}}},
            "rootfence/key": uuid.uuid4().hex,
        }
        params = {"name": tool, "arguments": {}, "_meta": meta}
        headers = {
            "Content-Type": "application/json",
            "Accept": "application/json, text/event-stream",
            "Rootfence-Token": carrier["token"],
            "Mcp-Protocol-Version": "2026-07-28",
            "Mcp-Method": "tools/call",
            "Mcp-Name": tool,
        }
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params})
        status, _, data = request(url[1], url[2], body, headers, 30)
        need(b'"result"' in data, f"{tool}: {status} {data[:300]}")
        return json.loads(data[data.index(b"{") :])["result"]

    try:
        url = until(lambda: re.search(r"(http://[^/\s]+)(\S*)\n", c.log("gateway")), PATIENCE)
        need(url, "the gateway does not listen")
        yield call
    finally:
        child.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(10)
        child.kill()


def run_jobs(c, root, count):
    """Each is spawned and finishes. With room for 16 carriers, a dozen of them bring a seal about."""
    for i in range(count):
        c.finish(c.spawn(root, f"job-{i}"))
