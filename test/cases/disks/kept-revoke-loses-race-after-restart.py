# mark: sometimes
"""The cluster keeps revokes while it waits for the archive. The authority then loses power again, and the store is back
when it starts. No root whose revoke was kept should act. --control leaves the second loss of power out."""

from concurrent.futures import ThreadPoolExecutor

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=4, archive={"location": archive})
    carriers = {f"run-{i}": c.spawn(c.root(f"run-{i}", ["payments"]), ["payments"]) for i in range(12)}
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}
    for root in carriers:
        wait_for(lambda root=root: "has kept" in c.revoke(root, seconds=0)[1], 30, "the revoke was not kept")
    wait_for(lambda: all(c.pay(x, uuid.uuid4().hex, seconds=0)[0] for x in carriers.values()), 20, "the views last")
    with ThreadPoolExecutor(len(carriers)) as pool:
        paying = [pool.submit(c.pay, carrier, "refund", seconds=40) for carrier in carriers.values()]
        if not CONTROL:
            c.stop(*c.names("authority"))
        os.rename(archive + ".away", archive)
        if not CONTROL:
            c.start(*c.names("authority"))
        paid = [p.result()[0] for p in paying]
    if set(paid) - {None, "REVOKED"}:
        raise Broken(paid)
    return None in paid, f"{paid.count(None)} of {len(paid)} roots paid after their revokes were kept"


run(main)
