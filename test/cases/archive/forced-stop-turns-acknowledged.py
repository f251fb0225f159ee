# mark: fixed
"""A carrier is rebound, and its call under the new root is abandoned, so its stop is FORCED. Once its birth root has left
for the archive, the same stop must not be acknowledged. With --control the birth root stays on the nodes."""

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
    reason, admitted = c.admit("crm", carrier, "refund-1")
    if reason:
        raise Broken(f"the call was not admitted: {reason}")

    def stop():
        return c.attempt("RevokeCarrier", carrier=carrier["id"], reason="it loops", waitMs=2000)[0] or "acknowledged"

    if (first := stop()) != "PENDING":
        raise Broken(f"with an open permit the stop is {first}")
    c.ask("AbandonPermits", permits=[admitted["permit"]], note="nobody can tell")
    if (second := stop()) != "FORCED":
        raise Broken(f"with an abandoned permit the stop is {second}")
    if CONTROL:
        time.sleep(5)
    else:
        with contextlib.suppress(Broken):  # A fix may keep the root on the nodes.
            wait_for(lambda: c.has_left("first"), 30, "")
    third = stop()
    code = c.cli("revoke", "--carrier", carrier["id"], "--reason", "it loops", "--yes")[0]
    return third == "acknowledged" or code == 0, (
        f"the call may still land; its carrier's stop was FORCED, and is now {third}; the command exits {code}"
    )


run(main)
