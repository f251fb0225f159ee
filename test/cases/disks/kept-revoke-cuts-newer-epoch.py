# mark: fixed
"""During a wait for the archive, a node gets a revoke by label, and then pauses. After the wait the operator revokes the
label with the command line, gets the acknowledgement, reauthorizes the root and starts another. The node wakes.
It should cut neither, since they began after its call had ended. --control leaves the pause out."""

from rig import *


def main(folder):
    archive = folder + "/a"
    services = [{"name": "payments", "handler": "payments", "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    labels = {"team": "a"}
    c.root("run", ["payments"], labels=labels)
    await_archived(archive, c.trust)
    os.rename(archive, archive + ".away")
    c.stop(*c.names("authority"))
    c.start(*c.names("authority"))
    c.local.conns = {}
    time.sleep(5)
    everyone, keeper = c.nodes, "authority-2"
    c.nodes = [n for n in everyone if n["name"] == keeper]
    answer = c.attempt("Revoke", None, 0, labels=labels, requestId="incident-1", reason="leak")[0]
    c.nodes = [n for n in everyone if n["name"] != keeper]
    if not CONTROL:
        os.kill(c.pids[keeper], signal.SIGSTOP)
    os.rename(archive + ".away", archive)
    c.attempt("ListRoots", None, 30)
    c.cli("revoke", "--label", "team=a", "--reason", "leak", "--yes", "--out", folder + "/o")
    if reason := c.revoke("run", seconds=30, wait_ms=7000)[0]:
        raise Broken(reason)
    reason, again = c.attempt("Reauthorize", None, 30, root="run", afterEpoch=1)
    if reason:
        raise Broken(f"{reason}: {again}")
    carriers = [c.spawn(root, ["payments"]) for root in (again, c.root("new", ["payments"], labels=labels))]
    if any(c.pay(carrier, "before")[0] for carrier in carriers):
        raise Broken("the new epochs did not act")
    os.kill(c.pids[keeper], signal.SIGCONT)
    time.sleep(5)
    paid = [c.pay(carrier, "after")[0] or "committed" for carrier in carriers]
    return "REVOKED" in paid, f"the revoke got {answer}; later run/2 is {paid[0]}, and the new root is {paid[1]}"


run(main)
