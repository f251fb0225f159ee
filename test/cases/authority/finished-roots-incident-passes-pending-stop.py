# mark: fixed
"""An agent is rebound, and its first run finishes. Its new root is revoked while its child has a call open. The agent
is then stopped, which makes no part, since both roots are cut. That stop's incident should not be acknowledged before
the call has ended. --control leaves the first run live."""

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        run = c.root("old")
        agent = c.spawn(run, "agent")
        c.root("new")
        need(c.rebind(agent, "new")[0] is None, "the rebind failed")
        why, _ = c.admit(c.spawn(agent, "payer"))
        need(why is None, f"Admit: {why}")
        CONTROL or c.must("Finish", {"token": run["token"]})
        need(c.revoke("new", wait_ms=500)[0] == "PENDING", "the revoke should wait for the permit")
        why, _ = c.once("RevokeCarrier", {"carrier": agent["id"], "reason": "it loops", "waitMs": 2000})
        need(why == "PENDING", f"the stop should wait for the permit: {why}")
        incident = c.must("ListIncidents", {"contains": "it loops"})["incidents"][0]["id"]
        shown = c.cli("incident", "show", incident).returncode
        return shown == 0, f"a descendant's call is open, and `incident show` exits {shown}"


main(scene)
