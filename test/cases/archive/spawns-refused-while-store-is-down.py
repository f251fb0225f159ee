# mark: fixed
"""A runaway carrier has filled its root with children, and is stopped while the archive's store is down. The stop is
acknowledged, so its carriers can be sealed. A new spawn must not get the final TOO_LARGE. With --control the store stays up."""

import concurrent.futures
import glob

from rig import *


def main(folder):
    archive, services = folder + "/a", ["payments"]
    c = Planned(
        folder + "/c",
        [{"name": "payments", "handler": "payments", "partitions": 1}],
        shards=1,
        archive={"location": archive, "afterMs": 1000},
    )
    root = c.root("run", services)
    runaway = c.spawn(root, services)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        if any(reason for reason, _ in pool.map(lambda n: c.pay(runaway, str(n)), range(4200))):
            raise Broken("a payment failed")
    for first in range(0, 9999, 909):
        children = [{"name": str(n), "kind": "job", "services": services} for n in range(first, first + 909)]
        c.ask("Spawn", token=runaway["token"], carriers=children)
    wait_for(lambda: glob.glob(archive + "/*/payments.*/packs/*/*"), 120, "no rows have moved")
    time.sleep(3)
    if not CONTROL:
        os.rename(archive, archive + ".away")
    c.ask("RevokeCarrier", carrier=runaway["id"], reason="it loops")
    time.sleep(10)
    child = [{"name": "next", "kind": "job", "services": services}]
    reason, _ = c.attempt("Spawn", None, 10, token=root["token"], carriers=child)
    return bool(
        reason
    ), f"10 s after the stop of all 10,000 carriers was acknowledged, a spawn gets {reason or 'its token'}"


run(main)
