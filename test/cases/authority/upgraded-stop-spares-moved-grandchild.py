# mark: fixed
"""Under 0.6.0, a planner and its grandchild are rebound to `next`. The cluster is upgraded, and at version 7 the planner
is stopped while the grandchild has a call open under `next`. --control makes the rebinds after the upgrade."""

import os
import sys

from corerig import CONTROL, Cluster, main, need, until


def scene():
    c = Cluster()
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]
    with c:
        planner = c.spawn(c.root("run"), "planner")
        agent = c.spawn(planner, "agent")
        if "--elsewhere" in sys.argv:
            c.root("interim")
            need(c.rebind(agent, "interim")[0] is None, "a rebind failed")
            agent = c.spawn(agent, "helper")
        payer = c.spawn(agent, "payer")
        c.root("next")

        def hand_over():
            c.must("Rebind", {"carriers": [planner["id"], payer["id"]], "toRoot": "next", "toEpoch": 1})
            need(c.revoke("run")[0] is None, "the revoke was not acknowledged")

        if not CONTROL:
            hand_over()
        c.upgrade_from_version_6(new)
        version = lambda node: c.must("Cluster/GetMap", {}, node=node)["map"]["clusterVersion"]
        need(until(lambda: all(version(n) >= 7 for n in c.urls), 40), "the version did not rise")
        until(lambda: False, 2)  # The shards follow the control group.
        if CONTROL:
            hand_over()

        need(c.admit(payer)[0] is None, "Admit failed")
        ran = c.cli("revoke", "--carrier", planner["id"], "--reason", "it loops", "--yes", "--wait", "3s")
        print(ran.stderr + ran.stdout)
        stop, answer = c.stop(planner, wait_ms=1000)
        why, committed = c.commit(payer, seconds=0 if stop else 20)
        need(stop in (None, "PENDING", "FORCED"), f"RevokeCarrier: {stop}")
        if stop:
            return False, f"the stop is {stop}, and the grandchild's commit gets {why or 'a receipt'}"
        verdicts = [c.certificate(s["root"], s["epoch"])["verdict"] for s in answer["revocations"]]
        return True, (
            f"the stop is acknowledged (exit {ran.returncode}, {verdicts}) while the grandchild's call is open, "
            f"and its next commit gets {why or 'a receipt under ' + committed['receipt']['root']}"
        )


main(scene)
