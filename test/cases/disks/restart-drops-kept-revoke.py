# mark: open
"""The authority loses power while the archive's store is down. An operator revokes a root, and the authority loses power
again before the store returns. The root's agent should not get to act. --control leaves out the second loss of power."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    carrier = c.spawn(c.root("run", ["payments"]), ["payments"])
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    authority = c.names("authority")
    c.stop(*authority)
    c.start(*authority)
    time.sleep(5)
    answer = c.revoke("run", seconds=6, wait_ms=2000)[0] or "acknowledged"
    if not CONTROL:
        c.stop(*authority)
        c.start(*authority)
    os.rename(archive + ".away", archive)
    paid = c.pay(carrier, "refund", seconds=30)[0]
    return not paid, f"the revoke got {answer}; with the store back, the root's payment is {paid or 'committed'}"


run(main)
