# mark: fixed
"""`rootfence revoke run` is kept while the cluster waits for the archive, and says to run it again for the certificates.
The root is reauthorized after the wait. The repeat should mean the first epoch, and leave the new one live.
--control has no wait: a stopped sink keeps the first run from ending."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    c.pay(c.spawn(c.root("run", ["payments"]), ["payments"]), "first")
    await_archived(archive, c.trust)
    if CONTROL:
        c.stop(*c.names("sink"))
    else:
        os.rename(archive, archive + ".away")
        c.stop(*c.names("authority"))
        c.start(*c.names("authority"))
        wait_for(lambda: "the archive" in c.attempt("ListRoots", None, 0)[1], 90, "the cluster does not wait")
    command = ["revoke", "run", "--reason", "leak", "--yes", "--wait", "3s", "--out", folder + "/out"]
    said = c.cli(*command)[2].splitlines()[-1]
    if CONTROL:
        c.start(*c.names("sink"))
    else:
        os.rename(archive + ".away", archive)
    c.local.conns = {}
    state = lambda: c.attempt("GetRevocation", None, 30, root="run", epoch=1)
    wait_for(lambda: "'acknowledged': True" in str(state()), 30, "the first epoch was not revoked")
    renewed = c.ask("Reauthorize", root="run", afterEpoch=1)
    carrier = c.spawn(renewed, ["payments"])
    code = c.cli(*command)[0]
    paid = c.pay(carrier, "second", seconds=30)[0]
    if paid not in (None, "REVOKED"):
        raise Broken(paid)
    return paid, f"the command said {said!r}; its repeat exits {code}, and epoch 2's payment is {paid or 'committed'}"


run(main)
