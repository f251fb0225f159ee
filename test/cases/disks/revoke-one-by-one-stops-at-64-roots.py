# mark: sometimes
"""The cluster waits for the archive, and one shard is down. `rootfence revoke ... --epoch 1 --wait=5s` names 80 roots of
a sound shard, and one of the down shard. None of the 80 may act when the store returns. --control leaves that one out."""

import itertools

from rig import *

NAMED = 80


def choose(groups):
    """Returns a shard to stop, one to spare, and the nodes to stop."""
    for down, sound in itertools.permutations([name for name in groups if name != "control"], 2):
        for stopped in itertools.combinations(sorted(groups[down]), 2):
            if all(len(groups[g] & set(stopped)) <= 1 for g in ("control", sound)):
                return down, sound, stopped
    raise Broken("the groups share too many nodes")


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=4, authorityNodes=5, archive={"location": archive})
    m = c.must("authority", "Cluster/GetMap", {})["map"]
    names = {n["id"]: n["name"] for n in m["nodes"]}
    groups = {g["name"]: {names[i] for i in g["members"]} for g in m["groups"] if g["kind"] != "sink"}
    down, sound, stopped = choose(groups)
    roots = {f"run-{i}": c.root(f"run-{i}", ["payments"]) for i in range(5 * NAMED)}
    there, here = ([r["root"] for r in c.pages("ListRoots", "roots", shard=s)[0]] for s in (down, sound))
    carriers = {root: c.spawn(roots[root], ["payments"]) for root in here[:NAMED]}
    await_archived(archive, c.trust)
    c.stop(*c.names("authority"))
    os.rename(archive, archive + ".away")
    c.start(*c.names("authority"))
    c.local.conns = {}
    wait_for(lambda: "has kept" in c.revoke(there[1], seconds=0)[1], 30, "the cluster does not wait")
    c.stop(*stopped)
    time.sleep(3)  # The other groups elect their leaders.
    flags = ["--epoch", 1, "--reason", "leak", "--yes", "--wait=5s", "--out", folder + "/o"]
    code, _, err = c.cli("revoke", *carriers, *([] if CONTROL else there[:1]), *flags)
    os.rename(archive + ".away", archive)
    c.start(*stopped)
    c.local.conns = {}
    paid = [c.pay(carrier, "refund", seconds=30)[0] for carrier in carriers.values()]
    if odd := set(paid) - {None, "REVOKED"}:
        raise Broken(odd)
    line = f"the command exits {code}: {err.splitlines()[-1]!r}"
    return None in paid, f"{line}; {paid.count(None)} of {len(paid)} roots then pay"


run(main)
