# mark: by-hand
"""A large revoke gives up some of its cuts after 5 s, and then waits out its waitMs while those roots go on acting.

The cluster has one core for the first 8 s of the revoke, and otherwise two.
40,000 roots are revoked by label with a waitMs of 90 s. 200 of them have an open permit.
Exit 1: after 75 s the call has not answered, the cluster serves others at once, and some of the roots are still live.
--control: 2,000 roots.
"""

import threading
import time

from rig import CONTROL, CORES, CannotTell, Cluster, pin, run

SERVICES = ["tickets"] + [f"s{i}" for i in range(11)]
ROOTS = 2000 if CONTROL else 40000


def main():
    with Cluster("--services", ",".join(SERVICES), cores=CORES[:2]) as c:
        c.fleet(services=",".join(SERVICES), roots=ROOTS, carriers=1)
        c.fleet(services=",".join(SERVICES), roots=200, carriers=1, permits=1)
        body, answers = {"labels": {"fleet": "run"}, "requestId": "one", "reason": "test", "waitMs": 90000}, []
        call = threading.Thread(
            target=lambda: answers.append(c.once("Authority/Revoke", body, timeout=120)), daemon=True
        )
        for node in c.nodes:
            pin(node["pid"], CORES[:1])
        call.start()
        call.join(8)
        for node in c.nodes:
            pin(node["pid"], c.cores)
        call.join(67)
        if answers:
            return 0, f"the revoke answered early, with {answers[0][0]}"
        start = time.monotonic()
        count = int(c.gauge("rootfence_live_roots"))
        live = c.must("Authority/ListRoots", {"labels": {"fleet": "run"}, "states": ["live"]})["roots"]
        if not live:
            return 0, "after 75 s every root is cut, and the revoke waits for the permits"
        carrier = c.spawn(c.root(live[0]["root"], SERVICES, labels={"fleet": "run"}), ["late"])[0]
        receipt = c.must("Sink/Commit", {"token": carrier["token"], "key": "k", "payload": "eA=="})["receipt"]
        if time.monotonic() - start > 3:
            raise CannotTell("the cluster was still busy after 75 s")
        call.join(30)
        print("in the end the revoke got", answers[0][0], answers[0][1][:130])
    return (
        1,
        f"75 s into the revoke {count} roots were live on an idle cluster, and {live[0]['root']} {receipt['outcome']} an effect",
    )


run(main)
