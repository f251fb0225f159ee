# mark: fixed
"""Five nodes of the authority lose power while the store of the archive is down, and the control group's three come back.
One root of a sound shard is revoked, with a request id that belongs to a shard that is still down. Once the store is back,
the other roots of the sound shard should act. --control takes a request id that belongs to the root's own shard."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=4, authorityNodes=5, archive={"location": archive})
    m = c.must("authority", "Cluster/GetMap", {})["map"]
    control = next(g for g in m["groups"] if g["name"] == "control")["members"]
    back = [n["name"] for n in m["nodes"] if n["id"] in control]
    lost = [name for name in c.names("authority") if name not in back]
    carriers = {f"run-{i}": c.spawn(c.root(f"run-{i}", ["payments"]), ["payments"]) for i in range(24)}
    await_archived(archive, c.trust)
    c.stop(*lost, *back)  # A first loss of power, with the store up, shows which shards come back.
    c.start(*back)
    c.nodes = [n for n in c.nodes if n["name"] not in lost]
    time.sleep(13)  # The views lapse.
    sound = [root for root in carriers if not c.pay(carriers[root], "probe", seconds=0)[0]]
    down = [root for root in carriers if root not in sound]
    if not sound or not down:
        raise Broken("no shard is down, or all are")
    os.rename(archive, archive + ".away")
    c.stop(*back)
    c.start(*back)
    c.local.conns = {}
    time.sleep(5)
    target = sound.pop()
    request_id = target if CONTROL else down[0]  # An id goes to the shard that a root of that name would.
    answer = c.attempt("Revoke", None, 0, roots=[{"root": target}], requestId=request_id, reason="leak")[0]
    os.rename(archive + ".away", archive)
    again = c.revoke(target, seconds=30)[0] or "acknowledged"
    time.sleep(15)
    stalled = sum(bool(c.pay(carriers[root], "after", seconds=0.5)[0]) for root in sound)
    return (
        stalled,
        f"the revoke got {answer}, and was then {again}; 15 s later, {stalled} of {len(sound)} others cannot act",
    )


run(main)
