# mark: by-hand
"""The members of one shard restart while the store of the archive is down, and the control group keeps its majority.
Roots of that shard are revoked in three ways. None should act when the store returns. --control restarts one member."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=4, authorityNodes=5, archive={"location": archive})
    m = c.must("authority", "Cluster/GetMap", {})["map"]
    name = {n["id"]: n["name"] for n in m["nodes"]}
    control = next(g for g in m["groups"] if g["name"] == "control")["members"]
    shards = (g["members"] for g in m["groups"] if g["kind"] == "authority")
    members = [name[i] for i in next(ids for ids in shards if len(set(ids) & set(control)) <= 1)]
    forms = {
        "exact": lambda root: {"roots": [{"root": root, "epoch": 1}]},
        "exact-with-id": lambda root: {"roots": [{"root": root, "epoch": 1}], "requestId": root},
        "newest": lambda root: {"roots": [{"root": root}], "requestId": root},
    }
    carriers = {f"run-{i}": c.spawn(c.root(f"run-{i}", ["payments"]), ["payments"]) for i in range(24)}
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    restarted = members[: 1 if CONTROL else 3]
    c.stop(*restarted)
    c.start(*restarted)
    c.local.conns = {}
    time.sleep(13)  # The views lapse.
    waiting = (root for root in carriers if CONTROL or c.pay(carriers[root], "probe", seconds=0)[0])
    chosen = dict(zip(forms, waiting))
    if len(chosen) < len(forms):
        raise Broken("no shard waits")
    said = {f: c.attempt("Revoke", None, 0, reason="leak", waitMs=500, **forms[f](r))[0] for f, r in chosen.items()}
    os.rename(archive + ".away", archive)
    time.sleep(3)
    paid = {f: c.pay(carriers[r], "refund", seconds=30)[0] or "committed" for f, r in chosen.items()}
    return "committed" in paid.values(), f"the revokes got {said}; with the store back, the payments are {paid}"


run(main)
