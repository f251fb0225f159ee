# mark: by-hand
"""One shard waits for the archive, and another is down. `rootfence revoke A B --epoch 1` names a root of each.
The waiting shard's root must not act when the store returns. With --control, B is a root of a sound shard."""

import itertools

from rig import *


def choose(groups):
    """Returns a shard to restart, one to stop and one to spare, and the nodes to restart and to stop."""
    shards = [name for name in groups if name != "control"]
    for waits, down, sound in itertools.permutations(shards, 3):
        restarted = sorted(groups[waits])
        for stopped in itertools.combinations(sorted(groups[down]), 2):
            spared = all(len(groups[g] & set(p)) <= 1 for g in ("control", sound) for p in (restarted, stopped))
            if spared and len(groups[waits] & set(stopped)) <= 1:
                return waits, down, sound, restarted, stopped
    raise Broken("the groups share too many nodes")


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=4, authorityNodes=9, archive={"location": archive})
    m = c.must("authority", "Cluster/GetMap", {})["map"]
    names = {n["id"]: n["name"] for n in m["nodes"]}
    groups = {g["name"]: {names[i] for i in g["members"]} for g in m["groups"] if g["kind"] != "sink"}
    waits, down, sound, restarted, stopped = choose(groups)
    carriers = {f"run-{i}": c.spawn(c.root(f"run-{i}", ["payments"]), ["payments"]) for i in range(48)}
    a, b = (c.pages("ListRoots", "roots", shard=s)[0][0]["root"] for s in (waits, sound if CONTROL else down))
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*restarted)
    c.start(*restarted)
    wait_for(lambda: waits + " waits for the archive" in c.cli("status")[1], 30, "the shard does not wait")
    c.stop(*stopped)
    time.sleep(3)  # The other groups elect their leaders.
    code, _, err = c.cli("revoke", a, b, "--epoch", 1, "--reason", "leak", "--yes", "--wait=5s", "--out", folder + "/o")
    os.rename(archive + ".away", archive)
    c.start(*stopped)
    c.local.conns = {}
    paid = c.pay(carriers[a], "refund", seconds=30)[0]
    if paid not in (None, "REVOKED"):
        raise Broken(paid)
    return not paid, f"the command exits {code}: {err.splitlines()[-1]!r}; the payment is then {paid or 'committed'}"


run(main)
