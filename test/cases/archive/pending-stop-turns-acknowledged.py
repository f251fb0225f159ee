# mark: fixed
"""A rebound carrier is stopped while its child has a call under way, so the stop is PENDING. The carrier's birth root, which
was revoked before, then leaves for the archive. The stop must stay unacknowledged until that call has ended. With --control
the birth root stays on the nodes."""

from rig import *


def main(folder):
    after = "1h" if CONTROL else "1s"
    c = Cluster(
        folder + "/c",
        "--services",
        "crm",
        "--shards",
        1,
        "--partitions",
        1,
        "--edges",
        0,
        "--archive",
        folder + "/a",
        "--archive-after",
        after,
    )
    carrier = c.spawn(c.root("first", ["crm"]), ["crm"])
    c.root("second", ["crm"])
    c.ask("Rebind", carriers=[carrier["id"]], toRoot="second", toEpoch=1)
    if c.revoke("first")[0]:
        raise Broken("the birth root was not revoked")
    reason, admitted = c.admit("crm", c.spawn(carrier, ["crm"], "child"), "refund-1")
    if reason:
        raise Broken(f"the child's call was not admitted: {reason}")

    def stop():
        return c.attempt("RevokeCarrier", carrier=carrier["id"], reason="it loops", waitMs=200)[0] or "acknowledged"

    if (answer := stop()) != "PENDING":
        raise Broken(f"with an open permit the stop is {answer}")
    end = time.monotonic() + 15
    while answer != "acknowledged" and time.monotonic() < end:
        answer = stop()
    if answer != "acknowledged":
        return False, f"the stop stays {answer} while the child's call is open"
    code, out, _ = c.cli("revoke", "--carrier", carrier["id"], "--reason", "it loops", "--yes")
    print(out)
    outcome = c.settle("crm", admitted["permit"], "committed")[1]["receipt"]["outcome"]
    return (
        True,
        f"the repeated stop is acknowledged, and the command exits {code}; afterwards the child's call is {outcome}",
    )


run(main)
