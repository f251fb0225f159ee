# mark: fixed
"""Under 0.6.0 a planner's grandchild is rebound to `side`. After the upgrade the planner moves to `next` and is stopped.
The grandchild's new child must then not be rebound to `next`. --control makes the first rebind after the upgrade."""

import os

from corerig import CONTROL, Cluster, main, need, until


def scene():
    c = Cluster()
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]
    with c:
        planner = c.spawn(c.root("run"), "planner")
        payer = c.spawn(c.spawn(planner, "agent"), "payer")
        c.root("side"), c.root("next")
        CONTROL or need(c.rebind(payer, "side")[0] is None, "a rebind failed")
        if c.program != new:
            c.upgrade_from_version_6(new)
            version = lambda node: c.must("Cluster/GetMap", {}, node=node)["map"]["clusterVersion"]
            need(until(lambda: all(version(n) >= 7 for n in c.urls), 40), "the version did not rise")
            until(lambda: False, 2)  # The shards follow the control group.
        need(c.rebind(payer, "side")[0] is None and c.rebind(planner, "next")[0] is None, "a rebind failed")
        print(c.cli("revoke", "--carrier", planner["id"], "--reason", "it loops", "--yes").stdout)
        need(c.stop(planner)[0] is None, "the stop was not acknowledged")
        helper = c.spawn(payer, "helper")
        moved = c.rebind(helper, "next")[0]
        need(c.revoke("side")[0] is None, "the revoke was not acknowledged")
        why, answer = c.commit(helper)
        return not why, (
            f"the descendant's rebind to the stop's root gets {moved or 'success'}, "
            f"and its commit gets {why or 'a receipt under ' + answer['receipt']['root']}"
        )


main(scene)
