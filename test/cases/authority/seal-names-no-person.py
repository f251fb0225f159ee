# mark: fixed
"""A person settles a job's permit, the job finishes, and a seal takes it. The certificate that places the job must name
the person. --control stops the job, and reads that certificate."""

import json
import sys

from corerig import CONTROL, Cluster, main, need, until


def scene():
    with Cluster(manifestLimit=16) as c:
        root = c.root("run")
        payer = c.spawn(root, "payer")
        if "--many" in sys.argv:
            other = c.spawn(root, "other")
            for n, older in enumerate([c.admit(other, f"order-{n}")[1]["permit"] for n in range(100)]):
                earlier = {"permit": older, "outcome": "failed", "note": f"no {n}"}
                need(until(lambda w=earlier: c.call("SettlePermit", w)[0] is None, 30), "a permit was not settled")
        permit = c.admit(payer)[1]["permit"]
        word = {"permit": permit, "outcome": "failed", "note": "the bank has no such payment"}
        need(until(lambda: c.call("SettlePermit", word)[0] is None, 30), "the permit was not settled")
        if CONTROL:
            cut = c.stop(payer)[1]["revocations"][0]["root"]
        else:
            c.finish(payer)
            for i in range(12):
                c.finish(c.spawn(root, f"job-{i}"))
            need(
                until(lambda: c.must("ListCarriers", {"root": "run"})["carriers"][0]["id"] != payer["id"], 20),
                "no seal",
            )
            need(c.revoke("run")[0] is None, "the revoke was not acknowledged")
            cut = "run"
        while True:
            found = c.certificate(cut)
            placed = {x["id"]: x for x in found["carriers"]}
            if payer["id"] in placed:
                break
            cut = found["seals"]["last"]
        return not found.get("grounds"), (
            f"{cut} places the payer as {placed[payer['id']]['bucket']}, is {found['verdict']}, "
            f"and has the grounds {json.dumps(found.get('grounds', []))}"
        )


main(scene)
