# mark: fixed
"""A restore copies the archive to a new bucket, whose connections break for 5 s midway. The restore must ride that out,
or work when it is run again. With --control the bucket stays up."""

from bucket import Bucket
from rig import *

SERVICES = [{"name": "payments", "handler": "payments", "partitions": 1}]


def main(folder):
    archive, bucket, began = folder + "/a", Bucket(), []
    c = Planned(folder + "/c", SERVICES, shards=1, archive={"location": archive})
    agent = c.spawn(c.root("run", ["payments"]), ["payments"])
    for n in range(40):
        if c.pay(agent, str(n))[0]:
            raise Broken("a payment failed")
        time.sleep(0.1)
    await_archived(archive, c.trust)
    trust = c.lose()

    def fault(method, key, query):
        if not began and "/payments" in query.get("prefix", "") and not CONTROL:
            time.sleep(0.5)
            began.append(time.monotonic())
        return "drop" if began and time.monotonic() < began[0] + 5 else None

    bucket.fault, said = fault, []
    for name in ("second", "third"):
        try:
            options = ("--restore-from", archive, "--trust", trust, "--old-nodes-stopped")
            new = Planned(f"{folder}/{name}", SERVICES, *options, shards=1, archive={"location": bucket.location})
        except Broken as e:
            if not str(e).startswith("init: ") or not began:
                raise
            said.append(str(e).strip().splitlines()[-1])
            print(f"{time.monotonic() - began[0]:.1f} s after the outage began: {said[-1]}")
            time.sleep(max(0, began[0] + 6 - time.monotonic()))
            continue
        if not began and not CONTROL:
            raise Broken("the outage never began")
        rows = len(new.ledger("run")[0])
        return rows != 40, f"the restore worked after {len(said)} failures, and has {rows} of 40 rows"
    return (
        True,
        f"the restore failed in an outage of 5 s, and with the store back the same command is refused: {said[-1]}",
    )


run(main)
