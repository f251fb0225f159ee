# mark: by-hand
"""In a long-lived root, each of 4,200 jobs makes one declared read, which a stdio server answers with -32603, and then
finishes. A new job's read of a file that exists must get its answer. With --control the jobs' reads get results."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import helperrig
import taskrig
from rig import CONTROL, Agent, main

SERVER = helperrig.SERVER.replace(
    "def serve(m):",
    """def serve(m):
    if m["method"] == "resources/read" and m["params"]["uri"].endswith("missing"):
        with lock: print(json.dumps({"jsonrpc": "2.0", "id": m["id"], "error": {"code": -32603, "message": "ENOENT"}}), flush=True)
        return""",
)


def body(rig):
    rig.cluster("tools")
    rig.cli("service", "declare", "tools", "--reads-have-no-effects")
    gateway = rig.gateway("--lock-file", rig.path("lock"), "--", sys.executable, rig.save("server.py", SERVER))
    root = rig.root("run")

    def read(job, uri):
        got = Agent(gateway.url, job["token"], "2026-07-28").ask("resources/read", uri=uri)
        taskrig.authority(rig, "FinishCarrier", token=job["token"])
        return got

    with ThreadPoolExecutor(16) as pool:
        for batch in range(6):
            specs = [{"name": f"job {batch} {n}", "kind": "job", "services": ["tools"]} for n in range(700)]
            jobs = taskrig.authority(rig, "Spawn", token=root, carriers=specs)["carriers"]
            list(pool.map(lambda job: read(job, "file:///there" if CONTROL else "file:///missing"), jobs))
    for number in range(5):
        time.sleep(3)
        got = read(rig.spawn(root, f"last {number}"), "file:///there")
        if "result" in got:
            return False, "the new job's read got its answer"
    return True, f"15 s after all the jobs had finished, a new job's read gets {got['error']['message']}"


main(body)
