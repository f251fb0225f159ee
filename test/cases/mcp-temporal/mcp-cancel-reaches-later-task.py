"""A task's handle never cancels a sibling's task.

A server gives a finished task's short id out again. The gateway compares the task's createdAt just before it sends tasks/cancel,
and the task ends and its id passes on between those two requests. --control lets the id pass on before both.
"""

import concurrent.futures
import os
import sys

from rig import CONTROL, TASK_CLIENT, Agent, Trouble, main, wait_for

SERVER = r"""
import json, os, sys, threading, time
task, lock = {}, threading.Lock()
def path(name): return os.path.join(sys.argv[1], name)
def answer(method, params):
    global task
    if method == "server/discover":
        return {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}, "extensions": {"io.modelcontextprotocol/tasks": {}}}}
    if method == "tools/list":
        return {"tools": [{"name": n, "inputSchema": {"type": "object"}} for n in ("weather", "payroll")]}
    if method == "tools/call":
        at = "2026-01-01T00:00:0%dZ" % bool(task)
        task = {"taskId": "1", "status": "working", "createdAt": at, "lastUpdatedAt": at, "ttlMs": 86400000, "statusMessage": params["name"]}
        return {"resultType": "task", **task}
    if method == "tasks/cancel":
        open(path("cancelled " + task["statusMessage"]), "w").close()
        return {}
    state = task
    open(path("looked"), "w").close()
    while not os.path.exists(path("answer")):
        time.sleep(0.02)
    return state
def serve(m):
    reply = json.dumps({"jsonrpc": "2.0", "id": m["id"], "result": {"resultType": "complete", **answer(m["method"], m.get("params", {}))}})
    with lock: print(reply, flush=True)
for line in sys.stdin:
    m = json.loads(line)
    if "id" in m: threading.Thread(target=serve, args=(m,), daemon=True).start()
"""


def body(rig):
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
    if CONTROL:
        sibling.call("payroll", "k")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        cancel = pool.submit(first.ask, "tasks/cancel", taskId=handle)
        try:
            wait_for(lambda: cancel.done() or os.path.exists(rig.path("looked")), 20, "the gateway sent nothing")
            sibling.call("payroll", "k")
        finally:
            rig.save("answer", "")
    wrong = os.path.exists(rig.path("cancelled payroll"))
    return wrong, "the sibling's task was cancelled" if wrong else f"the first carrier got {cancel.result()}"[:200]


main(body)
