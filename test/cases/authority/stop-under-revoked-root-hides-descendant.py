# mark: fixed
"""A planner is handed over to the root `next`. Its sub-agent works under `interim` for a while, and what it spawns there
is moved on to `other`. `interim` and the planner's first root are revoked, and then the planner is stopped.

--control leaves the first root live."""

import json

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        planner = c.spawn(c.root("run"), "planner")
        agent = c.spawn(planner, "agent")
        c.root("next"), c.root("interim"), c.root("other")
        need(c.rebind(planner, "next")[0] is None and c.rebind(agent, "interim")[0] is None, "a rebind failed")
        payer = c.spawn(agent, "payer")
        need(c.rebind(payer, "other")[0] is None, "a rebind failed")
        for root in ["interim"] if CONTROL else ["interim", "run"]:
            need(c.revoke(root)[0] is None, "a revoke was not acknowledged")

        ran = c.cli("revoke", "--carrier", planner["id"], "--reason", "it loops", "--yes")
        print(ran.stderr + ran.stdout)
        need(ran.returncode in (0, 3), "the stop failed")
        stops = c.must("RevokeCarrier", {"carrier": planner["id"]})["revocations"]
        said = ran.stdout + json.dumps([c.certificate(s["root"], s["epoch"]) for s in stops])
        why, _ = c.commit(payer)
        need(why in (None, "REVOKED"), f"Commit: {why}")
        if why or payer["id"] in said or "did not say" in ran.stdout:
            return False, "the grandchild is stopped or named, or the report says that it cannot tell"
        return True, f"the grandchild {payer['id']} commits; the stop neither names it nor says that it cannot tell"


main(scene)
