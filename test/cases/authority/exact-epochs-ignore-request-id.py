"""A request id that is used again with other content gets KEY_REUSED. With --control the calls name no epoch."""

from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster("--services", "tickets") as c:
        agents = {name: c.agent(name) for name in ("first", "second")}
        answers = [
            c.api(
                "Authority/Revoke",
                {"roots": [{"root": name, "epoch": 0 if CONTROL else 1}], "requestId": "one", "reason": "x"},
            )[0]
            for name in agents
        ]
        need(answers[0] is None, f"the first revoke got {answers[0]}")
        acts = c.acts(agents["second"])
    return answers[
        1
    ] != "KEY_REUSED", f"the id's second use got {answers[1] or 'success'}, and its root commits: {acts}"


main(scene)
