# mark: fixed
"""A root was revoked to the end with `--out`, and reauthorized. While the cluster waits for the archive, the operator revokes
it for another reason, into the same folder. It should not act when the store returns. --control takes another folder."""

from rig import *


def main(folder):
    archive, out = folder + "/a", folder + "/out"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    c.root("run", ["payments"])
    c.must_cli("revoke", "run", "--reason", "a drill", "--yes", "--out", out + "-drill" if CONTROL else out)
    carrier = c.spawn(c.ask("Reauthorize", root="run", afterEpoch=1), ["payments"])
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}
    wait_for(lambda: "the archive" in c.attempt("ListRoots", None, 0)[1], 90, "the cluster does not wait")
    said = c.cli("revoke", "run", "--reason", "a leak", "--yes", "--out", out)[2].splitlines()[-1]
    os.rename(archive + ".away", archive)
    paid = c.pay(carrier, "refund", seconds=30)[0]
    if paid not in (None, "REVOKED"):
        raise Broken(paid)
    return not paid, f"the command said {said!r}; with the store back, the payment is {paid or 'committed'}"


run(main)
