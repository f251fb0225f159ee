# mark: by-hand
"""Stopping thousands of one root's carriers stalls the revokes and the effects of all other roots.

The cluster has three cores. A root has 10,000 carriers, and 800 callers stop them for 40 s, one call for each.
Exit 1: another root's effect got STALE_VIEW, or its revoke took over 5 s with its retries.
--control: the same number of carriers and stops, under roots of ten carriers each.
"""

import collections
import time

from rig import CONTROL, CORES, Bystanders, Cluster, each, run

CALLERS = 800


def main():
    with Cluster("--services", "tickets", cores=CORES[:3]) as c:
        roots, size = (1000, 10) if CONTROL else (1, 10000)
        families = each(lambda i: c.spawn(c.root(f"run-{i}"), [f"job-{n}" for n in range(size)]), range(roots))
        answers, terms = collections.Counter(), c.terms()

        def stop(carrier):
            if time.monotonic() < end:
                body = {"carrier": carrier["id"], "reason": "test"}
                answers[
                    c.once("Authority/RevokeCarrier", body, url=c.authorities[1]["operatorUrl"], timeout=30)[0] or "ok"
                ] += 1

        with Bystanders(c) as others:
            end = time.monotonic() + 40
            each(stop, [carrier for family in families for carrier in family], CALLERS)
            time.sleep(3)
        print("the stops got", dict(answers), "and the other roots", others.answers)
        stale = others.answers.get("effect STALE_VIEW", 0)
        saw = f"other roots got STALE_VIEW {stale} times, their longest calls took {others.worst} s, and the terms rose by {c.terms() - terms}"
    return int(stale > 0 or others.worst["revoke"] > 5), saw


run(main)
