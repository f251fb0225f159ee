# mark: fixed
"""A stop says that it cannot tell where every descendant is, and that `root tree` shows the children that were born
under another root. The operator runs that. --control spawns the child before its parent's rebind."""

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        planner = c.spawn(c.root("run"), "planner")
        agent = c.spawn(planner, "agent")
        c.root("interim"), c.root("other")
        if not CONTROL:
            need(c.rebind(agent, "interim")[0] is None, "a rebind failed")
        payer = c.spawn(agent, "payer")
        need(c.rebind(agent, "interim")[0] is None and c.rebind(payer, "other")[0] is None, "a rebind failed")
        need(c.revoke("interim")[0] is None, "the revoke was not acknowledged")
        said = c.ok("revoke", "--carrier", planner["id"], "--reason", "it loops", "--yes")
        said += "\n" + c.ok("root", "tree", "run")
        print(said)
        need(c.commit(payer)[0] is None, "the grandchild does not act")
        if payer["id"] in said or "interim" in said or "root tree" not in said:
            return False, "the operator is led to the grandchild, or is not sent to the tree"
        return True, f"{payer['id']} acts, and the tree that the stop refers to names neither it nor its birth root"


main(scene)
