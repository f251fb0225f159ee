# mark: fixed
"""In a long-lived root, each of 8,800 carriers makes one declared read, which a stdio server answers with -32603.
Once all is quiet, the root's next tool calls must run. With --control the reads get results.
With --shared-process the gateway gets that flag. With --sibling an earlier caller must not have lost its state."""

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


def text_of(got):
    return got.get("error", {}).get("message") or got["result"]["content"][0]["text"]


def body(rig):
    rig.cluster("tools")
    rig.cli("service", "declare", "tools", "--reads-have-no-effects")
    flags = ["--shared-process"] if "--shared-process" in sys.argv else []
    gateway = rig.gateway("--lock-file", rig.path("lock"), *flags, "--", sys.executable, rig.save("server.py", SERVER))
    root, uri = rig.root("run"), "file:///there" if CONTROL else "file:///missing"
    sibling = Agent(gateway.url, rig.spawn(root, "sibling")["token"], "2026-07-28") if "--sibling" in sys.argv else None
    if sibling:
        sibling.call("do")

    def read(job):
        Agent(gateway.url, job["token"], "2026-07-28").ask("resources/read", uri=uri)

    with ThreadPoolExecutor(8) as pool:
        for batch in range(10):
            specs = [{"name": f"job {batch} {n}", "kind": "job", "services": ["tools"]} for n in range(880)]
            list(pool.map(read, taskrig.authority(rig, "Spawn", token=root, carriers=specs)["carriers"]))
    if sibling:
        said = text_of(sibling.call("do"))
        return said != "done", f"the sibling's next call got: {said}"
    agent = Agent(gateway.url, rig.spawn(root, "last")["token"], "2026-07-28")
    for _ in range(5):
        time.sleep(3)
        said = text_of(agent.call("do"))
        if said == "done":
            return False, "the root's next call ran"
    return True, f"after 15 quiet seconds, the root's calls still get: {said}"


main(body)
