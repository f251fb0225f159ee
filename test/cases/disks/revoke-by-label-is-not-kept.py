# mark: open
"""The authority loses power while the store of the archive is down, and an operator revokes a label.
Its root should not act when the store returns. --control names the root."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    carrier = c.spawn(c.root("run", ["payments"], labels={"team": "a"}), ["payments"])
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}
    named = {"roots": [{"root": "run"}]} if CONTROL else {"labels": {"team": "a"}}

    def answer_of_the_wait():
        reason, text = c.attempt("Revoke", None, 0, requestId="incident", reason="leak", **named)
        return ("has kept" if CONTROL else "the archive") in text and reason

    said = wait_for(answer_of_the_wait, 60, "the cluster does not wait")
    os.rename(archive + ".away", archive)
    paid = c.pay(carrier, "refund", seconds=60)[0]
    if paid not in (None, "REVOKED"):
        raise Broken(paid)
    return not paid, f"the revoke got {said}; with the store back, the payment is {paid or 'committed'}"


run(main)
