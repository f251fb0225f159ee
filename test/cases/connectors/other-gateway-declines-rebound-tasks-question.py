# mark: open
"""A task waits for a confirmation, and the gateway that began it is replaced. Its carrier is rebound, the first root is
revoked, and the agent then accepts. The server must hear that. With --control the gateway stays."""

import taskrig
from rig import CONTROL, TASK_CLIENT, Agent, main


def body(rig):
    make = taskrig.start(rig, at_url=True)
    carrier = rig.spawn(rig.root("run"), "a")
    agent = make(carrier["token"])
    task = agent.call("confirm", "k1")["result"]["taskId"]
    if not CONTROL:
        old = rig.last_gateway
        old.terminate()
        old.wait()
        new = rig.gateway(*old.args[old.args.index("--lock-file") :])
        agent = Agent(new.url, carrier["token"], "2026-07-28", TASK_CLIENT)
    rig.root("next")
    rig.rebind(carrier["id"], "next")
    rig.revoke("run", "20s")
    agent.ask("tasks/update", taskId=task, inputResponses={"q": {"action": "accept", "content": {}}})
    heard = [e["answered"] for e in rig.effects() if "answered" in e]
    return heard != ["accept"], f"the agent accepted, and the server heard {heard}"


main(body)
