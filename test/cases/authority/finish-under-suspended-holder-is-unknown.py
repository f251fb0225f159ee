# mark: fixed
"""A rebound carrier finishes while its only live root is suspended. --control spawns it under that root."""

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        old, new = c.root("old"), c.root("new")
        carrier = c.spawn(new if CONTROL else old, "agent")
        if not CONTROL:
            need(c.rebind(carrier, "new")[0] is None, "the rebind failed")
        need(c.revoke("old")[0] is None, "the revoke was not acknowledged")
        c.ok("suspend", "new", "--reason", "a look")
        need(c.commit(carrier)[0] == "SUSPENDED", "an effect should get SUSPENDED")
        why, _ = c.call("FinishCarrier", {"token": carrier["token"]}, seconds=5)
        return why != "SUSPENDED", f"FinishCarrier under the suspended root ended as {why}, with retries for up to 5 s"


main(scene)
