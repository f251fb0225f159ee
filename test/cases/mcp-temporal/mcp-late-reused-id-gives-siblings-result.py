"""A task's handle never gives a sibling's result.

A server gives a finished task's id to a sibling's task. The first carrier, whose scope forbids that tool, asks about its own task
while the sibling's answer is on its way. Both tasks have one createdAt. --control lets that answer arrive first.
"""

import concurrent.futures
import json
import os
import subprocess
import sys

from rig import CONTROL, TASK_CLIENT, Agent, Trouble, main, wait_for

SERVER = r"""
import json, os, sys, threading, time
task, lock = {}, threading.Lock()
def answer(method, params):
    global task
    if method == "server/discover":
        return {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}, "extensions": {"io.modelcontextprotocol/tasks": {}}}}
    if method == "tools/list":
        return {"tools": [{"name": n, "inputSchema": {"type": "object"}} for n in ("weather", "payroll")]}
    if method != "tools/call":
        return task
    name = params["name"]
    at = "2026-01-01T00:00:00Z"
    result = {"content": [{"type": "text", "text": "the result of " + name}]}
    task = {"taskId": "1", "status": "completed", "createdAt": at, "lastUpdatedAt": at, "ttlMs": 86400000, "result": result}
    open(os.path.join(sys.argv[1], name), "w").close()
    while name == "payroll" and not os.path.exists(os.path.join(sys.argv[1], "answer")):
        time.sleep(0.02)
    return {"resultType": "task", **{k: v for k, v in task.items() if k != "result"}, "status": "working"}
def serve(m):
    reply = json.dumps({"jsonrpc": "2.0", "id": m["id"], "result": {"resultType": "complete", **answer(m["method"], m.get("params", {}))}})
    with lock: print(reply, flush=True)
for line in sys.stdin:
    m = json.loads(line)
    if "id" in m: threading.Thread(target=serve, args=(m,), daemon=True).start()
"""


def scene(rig):
    rig.cluster("tools")
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--", sys.executable, rig.save("server.py", SERVER), rig.dir)
    root = rig.root("run")
    first, sibling = (
        Agent(gateway.url, rig.spawn(root, tool, "--allow", "tool:" + tool)["token"], "2026-07-28", TASK_CLIENT)
        for tool in ("weather", "payroll")
    )
    began = first.call("weather", "k")
    if not (handle := began.get("result", {}).get("taskId")):
        raise Trouble(f"the call got {began}")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        later = pool.submit(sibling.call, "payroll", "k")
        try:
            wait_for(lambda: os.path.exists(rig.path("payroll")), 20, "the sibling's call did not arrive")
            if CONTROL:
                rig.save("answer", "")
                later.result()
            got = json.dumps(first.ask("tasks/get", taskId=handle))
        finally:
            rig.save("answer", "")
    leaked = "the result of payroll" in got
    return leaked, "the first carrier got " + ("its sibling's result" if leaked else got[:150])


def body(rig):
    try:
        return scene(rig)
    except (Trouble, OSError, subprocess.TimeoutExpired) as error:
        print("the script could not do its work:", error)
        sys.exit(2)


main(body)
