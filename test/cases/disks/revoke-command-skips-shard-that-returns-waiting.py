# mark: by-hand
"""One shard is down as `rootfence revoke A B --epoch 1` begins, and comes back to wait for the archive while that
command still runs. Its root must not act when the store returns. With --control the shard is back after 4 s, not 15."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=4, authorityNodes=5, archive={"location": archive})
    groups = (m := c.must("authority", "Cluster/GetMap", {})["map"])["groups"]
    control = next(g for g in groups if g["name"] == "control")["members"]
    shard = next(g for g in groups if g["kind"] == "authority" and len(set(g["members"]) & set(control)) <= 1)
    members = [n["name"] for n in m["nodes"] if n["id"] in shard["members"]]
    carriers = {f"run-{i}": c.spawn(c.root(f"run-{i}", ["payments"]), ["payments"]) for i in range(32)}
    there = sorted(root["root"] for root in c.pages("ListRoots", "roots", shard=shard["name"])[0])
    elsewhere = sorted(set(carriers) - set(there))
    if not there or not elsewhere:
        raise Broken(f"{len(there)} of {len(carriers)} roots are at {shard['name']}")
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*members)
    time.sleep(3)  # The other groups elect their leaders.
    flags = ["--epoch", "1", "--reason", "leak", "--yes", "--wait", "28s", "--out", folder + "/o", "--cluster", c.file]
    command = launch([program(), "revoke", there[0], elsewhere[0], *flags], folder + "/revoke.log")
    time.sleep(4 if CONTROL else 15)
    c.start(*members)
    wait_for(lambda: shard["name"] + " waits for the archive" in c.cli("status")[1], 30, "the shard does not wait")
    began = time.monotonic()
    code = command.wait()
    if (waited := time.monotonic() - began) < 5:
        raise Broken("the command ended too soon after the shard's return")
    os.rename(archive + ".away", archive)
    c.local.conns = {}
    paid = c.pay(carriers[there[0]], "refund", seconds=30)[0]
    if paid not in (None, "REVOKED"):
        raise Broken(paid)
    return not paid, (
        f"the command ran for {waited:.0f} s while the shard waited, and exits {code}; "
        f"the payment is then {paid or 'committed'}"
    )


run(main)
