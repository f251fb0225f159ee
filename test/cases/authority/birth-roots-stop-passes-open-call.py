# mark: fixed
"""An agent is rebound, and its child, born under the new root, has a call open. The agent is stopped. No stop of it
should be acknowledged before that call has ended. --control has the agent itself hold the call."""

from corerig import CONTROL, Cluster, main, need, until


def scene():
    with Cluster() as c:
        agent = c.spawn(c.root("old"), "agent")
        c.root("new")
        need(c.rebind(agent, "new")[0] is None, "the rebind failed")
        why, call = c.admit(agent if CONTROL else c.spawn(agent, "payer"))
        need(why is None, f"Admit: {why}")
        need(c.stop(agent, wait_ms=500)[0] == "PENDING", "the stop should wait for the permit")

        def acknowledged():
            states = c.must("RevokeCarrier", {"carrier": agent["id"], "dryRun": True})["revocations"]
            return [state["stop"]["root"] for state in states if state.get("acknowledged")]

        until(acknowledged, 30)
        early = acknowledged()
        why, settled = c.settle(call["permit"])
        need(why is None, f"Settle: {why}")
        outcome = settled["receipt"]["outcome"]
        return bool(early), f"the stops under {early} were acknowledged, and the call then ended as {outcome}"


main(scene)
