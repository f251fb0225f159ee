# mark: fixed
"""One shard waits for the archive. `rootfence revoke A B --epoch 1` names a root of that shard and one of a sound shard.
Neither should act when the store returns. --control names only the root of the waiting shard."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=4, authorityNodes=5, archive={"location": archive})
    m = c.must("authority", "Cluster/GetMap", {})["map"]
    control = next(g for g in m["groups"] if g["name"] == "control")["members"]
    shards = (g["members"] for g in m["groups"] if g["kind"] == "authority")
    chosen = next(ids for ids in shards if len(set(ids) & set(control)) <= 1)
    members = [n["name"] for n in m["nodes"] if n["id"] in chosen]
    carriers = {f"run-{i}": c.spawn(c.root(f"run-{i}", ["payments"]), ["payments"]) for i in range(16)}
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*members)
    c.start(*members)
    c.local.conns = {}
    time.sleep(13)  # The views lapse.
    waiting = [root for root in carriers if c.pay(carriers[root], "probe", seconds=0)[0]]
    sound = [root for root in carriers if root not in waiting]
    if not waiting or not sound:
        raise Broken(f"{len(waiting)} of {len(carriers)} roots wait")
    roots = [waiting[0]] if CONTROL else [waiting[0], sound[0]]
    code, _, err = c.cli(
        "revoke", *roots, "--epoch", 1, "--reason", "leak", "--yes", "--wait", "10s", "--out", folder + "/o"
    )
    os.rename(archive + ".away", archive)
    paid = c.pay(carriers[waiting[0]], "refund", seconds=30)[0]
    if paid not in (None, "REVOKED"):
        raise Broken(paid)
    return not paid, f"the command exits {code}: {err.splitlines()[-1]!r}; the payment is then {paid or 'committed'}"


run(main)
