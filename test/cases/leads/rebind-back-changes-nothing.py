# mark: fixed
"""No fault. A carrier is rebound from `home` to `away`, and back. It spawns a child, and `away` is revoked.

--control rebinds it to a third root in place of `home`.
"""

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        agent, last = c.spawn(c.root("home"), "agent"), "third" if CONTROL else "home"
        c.root("away"), c.root("third")
        need(c.rebind(agent, "away")[0] is None, "the rebind failed")
        if why := c.rebind(agent, last)[0]:
            need(why == "INVALID" and not CONTROL, f"Rebind: {why}")
            return False, "the rebind back is refused"
        child = c.spawn(agent, "child")
        need(c.revoke("away")[0] is None, "the revoke was not acknowledged")
        why = c.commit(child)[0]
        return why == "REVOKED", (
            f"after a rebind to {last}, the new child is {child['id']}; with `away` revoked it gets {why or 'a receipt'}"
        )


main(scene)
