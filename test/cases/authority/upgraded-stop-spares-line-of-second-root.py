# mark: fixed
"""Under 0.6.0 a planner moves from `first` to `second`, and has a child and a grandchild there. It then moves to `third`
with the grandchild. After the upgrade the planner is stopped while the grandchild has a call open under `third`. The
planner has had all three roots. --control makes the last move after the upgrade."""

import os

from corerig import CONTROL, Cluster, main, need, until


def scene():
    c = Cluster()
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]
    with c:
        planner = c.spawn(c.root("first"), "planner")
        c.root("second"), c.root("third")
        need(c.rebind(planner, "second")[0] is None and c.revoke("first")[0] is None, "the first move failed")
        payer = c.spawn(c.spawn(planner, "agent"), "payer")

        def hand_over():
            c.must("Rebind", {"carriers": [planner["id"], payer["id"]], "toRoot": "third", "toEpoch": 1})
            need(c.revoke("second")[0] is None, "the revoke was not acknowledged")

        CONTROL or hand_over()
        if c.program != new:
            c.upgrade_from_version_6(new)
            version = lambda node: c.must("Cluster/GetMap", {}, node=node)["map"]["clusterVersion"]
            need(until(lambda: all(version(n) >= 7 for n in c.urls), 40), "the version did not rise")
            until(lambda: False, 2)  # The shards follow the control group.
        CONTROL and hand_over()

        need(c.admit(payer)[0] is None, "Admit failed")
        ran = c.cli("revoke", "--carrier", planner["id"], "--reason", "it loops", "--yes", "--wait", "3s")
        print(ran.stderr + ran.stdout)
        stop = c.stop(planner, wait_ms=1000)[0]
        need(stop in (None, "PENDING"), f"RevokeCarrier: {stop}")
        why = c.commit(payer, seconds=0 if stop else 20)[0]
        return not stop, (
            f"the stop is {stop or 'acknowledged'} (exit {ran.returncode}) while the grandchild's call is open, "
            f"and its next commit gets {why or 'a receipt'}"
        )


main(scene)
