# mark: open
"""A carrier is rebound to `first`, to `second` and to `first` again, and spawns. --control uses a third root last."""

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        agent, roots = c.spawn(c.root("home"), "agent"), ["first", "second", "third" if CONTROL else "first"]
        for root in roots:
            c.root(root)
            need(c.rebind(agent, root)[0] is None, "a rebind failed")
        child = c.spawn(agent, "child")["id"]
        return not child.startswith(roots[-1]), f"after a rebind to {roots[-1]}, the new child is {child}"


main(scene)
