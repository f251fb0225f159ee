# mark: fixed
"""A rebound carrier has a call under way when its cluster is lost. Its birth root was revoked and certified before. In the
restored cluster, the stop of that carrier must not be acknowledged. With --control the birth root is not revoked."""

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(
        folder + "/c", "--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0, "--archive", archive
    )
    carrier = c.spawn(c.root("first", ["crm"]), ["crm"])
    c.root("second", ["crm"])
    c.ask("Rebind", carriers=[carrier["id"]], toRoot="second", toEpoch=1)
    if not CONTROL:
        c.revoke("first")
        c.ask("GetCertificate", root="first", epoch=1)
    if c.admit("crm", carrier, "refund-1")[0]:
        raise Broken("the call was not admitted")
    await_archived(archive, c.trust)
    trust = c.lose()
    c = Cluster(folder + "/next", "--restore-from", archive, "--trust", trust, "--edges", 0, "--old-nodes-stopped")
    rows = [(row["carrier"], row["outcome"]) for row in c.ledger("second")[0]]
    if rows != [(carrier["id"], "abandoned")]:
        raise Broken(f"the restored ledger has {rows}")
    answer = c.attempt("RevokeCarrier", carrier=carrier["id"], reason="it loops", waitMs=2000)[0] or "acknowledged"
    code = c.cli("revoke", "--carrier", carrier["id"], "--reason", "it loops", "--yes")[0]
    return answer == "acknowledged" or code == 0, (
        f"the carrier's call may still land; its stop is {answer}, and the command exits {code}"
    )


run(main)
