# mark: fixed
"""No fault. A long-lived root runs short jobs, which all finish. One job in 500 starts an MCP task that asks for a
confirmation, and finishes without giving one. The root must not fill up. With --control those jobs decline first."""

import time

from rig import CONTROL, main, wait_for
from taskrig import authority, start


def body(rig):
    agent_of = start(rig, at_url=True)
    root = rig.root("run")
    for batch in range(26):
        specs = [{"name": f"job {batch} {n}", "kind": "job", "services": ["tools"]} for n in range(500)]
        got = {}

        def spawned():
            got.update(authority(rig, "Spawn", must=False, token=root, carriers=specs))
            return "carriers" in got or time.sleep(1)

        if not wait_for(spawned, 20):
            return True, f"after {batch * 500} jobs, all finished, spawns are refused: {got['message']}"
        agent = agent_of(got["carriers"][0]["token"])
        task = agent.call("confirm", "k")["result"]["taskId"]
        if CONTROL:
            agent.ask("tasks/update", taskId=task, inputResponses={"q": {"action": "decline"}})
        for job in got["carriers"]:
            authority(rig, "FinishCarrier", token=job["token"])
    return False, "13000 jobs ran"


main(body)
