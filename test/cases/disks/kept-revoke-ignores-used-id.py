# mark: fixed
"""While the cluster waits for the archive, a revoke comes with a request id that was used for another root.
It must end as KEY_REUSED and cut nothing. --control sends it only after the wait."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    c.root("first", ["payments"])
    carrier = c.spawn(c.root("second", ["payments"]), ["payments"])
    c.ask("Revoke", roots=[{"root": "first", "epoch": 1}], requestId="incident-7", reason="leak")
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}
    wait_for(lambda: "the archive" in c.attempt("ListRoots", None, 0)[1], 90, "the cluster does not wait")
    request = {"roots": [{"root": "second", "epoch": 1}], "requestId": "incident-7", "reason": "leak"}
    during = "nothing" if CONTROL else c.attempt("Revoke", None, 3, **request)[0]
    os.rename(archive + ".away", archive)
    wait_for(lambda: not c.attempt("ListRoots", None, 0)[0], 30, "the wait did not end")
    time.sleep(1)
    after = c.attempt("Revoke", None, 30, **request)[0]
    time.sleep(1)
    paid = c.pay(carrier, "refund", seconds=30)[0]
    if after != "KEY_REUSED" or paid not in (None, "REVOKED"):
        raise Broken(f"{after}, {paid}")
    return paid, f"the revoke got {during} and then {after}, and its root's payment is {paid or 'committed'}"


run(main)
