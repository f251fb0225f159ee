# mark: sometimes
"""The authority restarts while the archive's store is down, in a cluster whose lease is 30 s, and keeps a root's revoke.
The root should not act, since nothing acts during the wait. --control lets the lease pass before the revoke."""

from rig import *

LEASE = 30


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, leaseMs=LEASE * 1000, archive={"location": archive})
    carrier = c.spawn(c.root("run", ["payments"]), ["payments"])
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}
    time.sleep(LEASE if CONTROL else 0)
    wait_for(lambda: "has kept" in c.revoke("run", seconds=0)[1], 30, "the revoke was not kept")
    kept, paid, last = time.monotonic(), 0, 0
    while time.monotonic() < kept + 5:
        if not c.pay(carrier, uuid.uuid4().hex, seconds=0)[0]:
            paid, last = paid + 1, time.monotonic() - kept
        time.sleep(0.1)
    return paid, f"with the store down, {paid} payments were committed, up to {last:.1f} s after the revoke was kept"


run(main)
