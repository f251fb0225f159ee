# mark: fixed
"""A rebound carrier has a call open when its cluster is lost. Its birth root was revoked and certified before. The restored
cluster says that the call may still land. It must still say so after a launcher has tried to create that root again, in vain.

--control leaves that attempt out."""

from rig import *


def main(folder):
    archive, services = folder + "/a", [{"name": "crm", "external": True, "partitions": 1}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    carrier = c.spawn(c.root("first", ["crm"]), ["crm"])
    c.root("second", ["crm"])
    c.ask("Rebind", carriers=[carrier["id"]], toRoot="second", toEpoch=1)
    c.revoke("first")
    c.ask("GetCertificate", root="first", epoch=1)
    if c.admit("crm", carrier, "refund")[0]:
        raise Broken("the call was not admitted")
    await_archived(archive, c.trust)
    flags = "--restore-from", archive, "--trust", c.lose(), "--old-nodes-stopped"
    c = Planned(folder + "/next", services, *flags, shards=1, archive={"location": archive, "afterMs": 1000})
    report = lambda: next(
        line.strip() for line in c.cli("revocation", "first")[1].splitlines() if carrier["id"] in line
    )
    if "may still" not in report():
        raise Broken("the report did not warn at first: " + report())
    if not CONTROL and c.attempt("CreateRoot", root="first", services=["crm"])[0] != "REVOKED":
        raise Broken("the root was not refused")
    recalled = report()
    time.sleep(8)
    wrong = [line for line in (recalled, report()) if "may still" not in line]
    return wrong, f"{len(wrong)} of 2 later reports lack the warning: {(wrong or [recalled])[-1]}"


run(main)
