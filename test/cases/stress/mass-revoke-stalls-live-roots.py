# mark: by-hand
"""A revoke of 40,000 roots causes elections, and the effects of live roots get STALE_VIEW.

The cluster has two cores and 12 services. Exit 1: a live root's effect got STALE_VIEW, or took over 3 s with its
retries. --control: the same fleet, of which one root is revoked.
"""

import time

from rig import CONTROL, CORES, Bystanders, Cluster, run

SERVICES = ",".join(["tickets"] + [f"s{i}" for i in range(11)])


def main():
    with Cluster("--services", SERVICES, cores=CORES[:2]) as c:
        c.fleet(services=SERVICES, roots=40000, carriers=1)
        time.sleep(3)
        terms, what = c.terms(), {"roots": [{"root": "run-0"}]} if CONTROL else {"labels": {"fleet": "run"}}
        with Bystanders(c) as others:
            why, reply = c.once(
                "Authority/Revoke", {**what, "requestId": "one", "reason": "test", "waitMs": 30000}, timeout=90
            )
            time.sleep(10)
        print("the revoke got", why or "success", reply[:130] if why else "", "and the other roots", others.answers)
        stale = others.answers.get("effect STALE_VIEW", 0)
        saw = f"live effects got STALE_VIEW {stale} times, other roots' longest calls took {others.worst} s"
        return int(stale > 0 or others.worst["effect"] > 3), f"{saw}, and the terms rose by {c.terms() - terms}"


run(main)
