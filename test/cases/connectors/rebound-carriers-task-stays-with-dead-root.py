# mark: fixed
"""A task that was made under one root must be that root's, and no other's.

Two carriers of `run` are rebound, one to `left` and one to `right`, and `run` is revoked. The first then starts a task, which
asks for a confirmation. The second, which has only `right`, accepts it. With --control each was born under its own root.
"""

import taskrig
from rig import CONTROL, main


def body(rig):
    agent = taskrig.start(rig, at_url=True)
    roots = {name: rig.root(name) for name in ("run", "left", "right")}
    a, b = (rig.spawn(roots[name if CONTROL else "run"], name) for name in ("left", "right"))
    if not CONTROL:
        rig.rebind(a["id"], "left")
        rig.rebind(b["id"], "right")
    rig.revoke("run")
    task = agent(a["token"]).call("confirm", "k1")["result"]["taskId"]
    under = [p["root"] for p in taskrig.permits(rig)]

    def ask(carrier, method, **more):
        return (
            agent(carrier["token"])
            .ask(method, taskId=task, **more)
            .get("error", {})
            .get("data", {})
            .get("rootfence/reason", "ok")
        )

    child = ask(rig.spawn(a["token"], "child"), "tasks/get")
    stranger = ask(b, "tasks/update", inputResponses={"q": {"action": "accept", "content": {}}})
    heard = [e["answered"] for e in rig.effects() if "answered" in e]
    return heard or child != "ok", (
        f"the task's permit is under {under}; that root's child got {child}; "
        f"the other root's carrier got {stranger}, and the server heard {heard}"
    )


main(body)
