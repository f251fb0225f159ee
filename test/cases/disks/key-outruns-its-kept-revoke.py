# mark: fixed
"""During a wait for the archive, an operator tries to revoke a leaked key. Two seconds later the leaked key
sends one revoke for each of ten roots. None of them should take effect when the store returns.
--control revokes the key before the loss of power."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    carriers = {f"run-{i}": c.spawn(c.root(f"run-{i}", ["payments"]), ["payments"]) for i in range(10)}
    leaked = c.new_key("leaked", "operator,revoker")
    if CONTROL:
        c.must_cli("key", "revoke", "leaked")
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}
    time.sleep(5)
    answer = c.once("authority", "Cluster/RevokeKey", {"name": "leaked"})[0]
    time.sleep(2)
    for root in carriers:
        c.revoke(root, key=leaked, seconds=0)
        time.sleep(0.01)
    os.rename(archive + ".away", archive)
    if reason := c.attempt("ListRoots", None, 30)[0]:
        raise Broken(reason)
    time.sleep(2)
    cut = sum(c.pay(carrier, "pay", seconds=30)[0] == "REVOKED" for carrier in carriers.values())
    return cut, f"the key's revoke got {answer}; the key then cut {cut} of 10 roots"


run(main)
