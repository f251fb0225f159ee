# mark: fixed
"""A planner is rebound to `second`, and its birth root is revoked and certified. It is then rebound to `third`, where
its child has a call under way. The planner's stop is pending when the cluster is lost. In the restored cluster that
stop must not be acknowledged. --control makes the second rebind before the revoke. --abandon abandons the call first."""

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(
        folder + "/c", "--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0, "--archive", archive
    )
    planner = c.spawn(c.root("first", ["crm"]), ["crm"])
    c.root("second", ["crm"]), c.root("third", ["crm"])
    rebind = lambda root: c.ask("Rebind", carriers=[planner["id"]], toRoot=root, toEpoch=1)
    stop = lambda: c.attempt("RevokeCarrier", carrier=planner["id"], reason="it loops", waitMs=3000)
    rebind("second")
    if CONTROL:
        rebind("third")
    c.revoke("first")
    c.ask("GetCertificate", root="first", epoch=1)
    time.sleep(3)
    await_archived(archive, c.trust)
    rebind("third")
    child = c.spawn(planner, ["crm"])
    reason, admitted = c.admit("crm", child, "refund-1")
    if reason:
        raise Broken("the call was not admitted")
    before = stop()[0]
    if "--abandon" in sys.argv:
        c.ask("AbandonPermits", permits=[admitted["permit"]], note="nobody can tell")
        before = stop()[0]
    if before not in ("PENDING", "FORCED"):
        raise Broken(f"the stop got {before}")
    await_archived(archive, c.trust)
    trust = c.lose()
    c = Cluster(folder + "/next", "--restore-from", archive, "--trust", trust, "--edges", 0, "--old-nodes-stopped")
    rows = [(row["carrier"], row["outcome"]) for row in c.ledger("third")[0]]
    if rows != [(child["id"], "abandoned")]:
        raise Broken(f"the restored ledger has {rows}")
    answer = stop()[0] or "acknowledged"
    code, out, err = c.cli("revoke", "--carrier", planner["id"], "--reason", "it loops", "--yes")
    print(err, out)
    return answer == "acknowledged" or code == 0, (
        f"the child's call may still land; the stop was {before}, is now {answer}, and the command exits {code}"
    )


run(main)
