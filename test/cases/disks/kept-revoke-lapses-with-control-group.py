# mark: fixed
"""The control group restarts while the archive's store is down, and keeps the revoke of a root of a shard that has kept its
majority. The control group then loses its majority again. The root should not act. --control leaves that loss out."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=4, authorityNodes=5, archive={"location": archive})
    m = c.must("authority", "Cluster/GetMap", {})["map"]
    control = next(g for g in m["groups"] if g["name"] == "control")["members"]
    shards = (g["members"] for g in m["groups"] if g["kind"] == "authority")
    sound = next(ids for ids in shards if len(set(ids) & set(control)) <= 1)
    two = [n["name"] for n in m["nodes"] if n["id"] in control and n["id"] not in sound]
    carriers = {f"run-{i}": c.spawn(c.root(f"run-{i}", ["payments"]), ["payments"]) for i in range(12)}
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    members = [n["name"] for n in m["nodes"] if n["id"] in control]
    c.stop(*members)
    c.start(*members)
    c.local.conns = {}
    wait_for(lambda: "API key" in str(c.attempt("ListRoots", None, 0)[1]), 90, "the cluster does not wait")
    time.sleep(3)
    for root in carriers:
        wait_for(lambda root=root: "has kept" in str(c.revoke(root, seconds=0)[1]), 30, "the revoke was not kept")

    def acting():
        return [root for root, carrier in carriers.items() if not c.pay(carrier, uuid.uuid4().hex, seconds=0)[0]]

    wait_for(lambda: not acting(), 30, "the views last")
    if not CONTROL:
        c.stop(*two)
    end = time.monotonic() + 16
    while not (acted := acting()) and time.monotonic() < end:
        time.sleep(0.5)
    return acted, f"with the store still down, {acted} paid after their revokes were kept"


run(main)
