# mark: by-hand
"""Under a memory limit, a revoke whose reply is large never gets an answer: the node closes the connection each time.

The nodes have GOMEMLIMIT=256MiB. 13,000 roots are revoked by label, with a reason of 1,000 bytes.
Exit 1: once all are acknowledged, five more tries of the same revoke all end with a broken connection.
--control: no memory limit.
"""

import time

from rig import CONTROL, CannotTell, Cluster, run


def main():
    with Cluster("--services", "tickets", env={} if CONTROL else {"GOMEMLIMIT": "256MiB"}) as c:
        c.fleet(roots=13000)
        body = {"labels": {"fleet": "run"}, "requestId": "one", "reason": "a long story, " * 71, "waitMs": 20000}
        end = time.monotonic() + 90
        while c.gauge(("rootfence_pending_revokes", "rootfence_live_roots")):
            if time.monotonic() > end:
                raise CannotTell("the roots were not revoked in 90 s")
            c.once("Authority/Revoke", body, timeout=60)
            time.sleep(1)
        reasons = []
        for _ in range(5):
            time.sleep(2)
            why, reply = c.once("Authority/Revoke", body, timeout=60)
            reasons.append(reply[:20] if why == "NO_ANSWER" else why or "success")
            if why != "NO_ANSWER":
                return 0, f"the repeated revoke got {reasons}"
    return 1, f"every root is acknowledged, and the repeated revoke got {reasons}"


run(main)
