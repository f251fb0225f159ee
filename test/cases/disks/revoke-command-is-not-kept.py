# mark: fixed
"""The authority loses power while the store of the archive is down, and the operator runs `rootfence revoke`.
The root should not act when the store returns. --control sends the same revoke through the API."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    carrier = c.spawn(c.root("run", ["payments"]), ["payments"])
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}
    time.sleep(5)
    if CONTROL:
        said = c.revoke("run", seconds=3)[0]
    else:
        said = c.cli("revoke", "run", "--epoch", 1, "--reason", "leak", "--yes", "--out", folder + "/o")[2]
    os.rename(archive + ".away", archive)
    paid = c.pay(carrier, "refund", seconds=30)[0]
    if paid not in (None, "REVOKED"):
        raise Broken(paid)
    return not paid, f"the revoke said {said[:40]!r}; with the store back, the payment is {paid or 'committed'}"


run(main)
