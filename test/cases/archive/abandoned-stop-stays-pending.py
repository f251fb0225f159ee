# mark: fixed
"""A stop waits for a permit, which an operator abandons while the archive's store is down. The carrier has rows there. The
stop should end as FORCED, as a root's revoke would, or say what it waits for. With --control the store stays up."""

import concurrent.futures
import glob

from rig import *


def main(folder):
    archive, services = folder + "/a", ["payments", "crm"]
    c = Cluster(
        folder + "/c",
        "--services",
        "payments,crm",
        "--shards",
        1,
        "--partitions",
        1,
        "--edges",
        0,
        "--archive",
        archive,
        "--archive-after",
        "1s",
    )
    carrier = c.spawn(c.root("run", services), services)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        if any(reason for reason, _ in pool.map(lambda n: c.pay(carrier, str(n)), range(4200))):
            raise Broken("a payment failed")
    wait_for(lambda: glob.glob(archive + "/*/payments.*/packs/*/*"), 120, "no rows have moved")
    time.sleep(3)
    permit = c.admit("crm", carrier, "k")[1]["permit"]
    if not CONTROL:
        os.rename(archive, archive + ".away")
    stop = {"carrier": carrier["id"], "reason": "it loops"}
    if c.attempt("RevokeCarrier", waitMs=500, **stop)[0] != "PENDING":
        raise Broken("the stop does not wait for the permit")
    c.ask("AbandonPermits", permits=[permit], note="nobody can tell")
    time.sleep(10)
    reason, _ = c.attempt("RevokeCarrier", waitMs=5000, **stop)
    name = c.ask("RevokeCarrier", dryRun=True, **stop)["revocations"][0]["root"]
    waits = c.ask("GetRevocation", root=name, epoch=1)["waitingOn"]
    if reason not in ("PENDING", "FORCED"):
        return True, f"the stop is {reason or 'acknowledged'}"
    return reason == "PENDING" and not waits, f"after the abandonment the stop is {reason}, and waits on {waits}"


run(main)
