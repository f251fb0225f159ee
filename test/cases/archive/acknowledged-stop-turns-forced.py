# mark: fixed
"""A carrier's stop is acknowledged. Its root is later forced, because of a sibling's abandoned permit, and leaves for the
archive. Naming the carrier again must give that earlier stop. With --control the root stays on the nodes."""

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
    root = c.root("run", ["crm"])
    carrier, sibling = c.spawn(root, ["crm"], "one"), c.spawn(root, ["crm"], "other")

    def stop(name):
        reason, reply = c.attempt("RevokeCarrier", carrier=name, reason="it loops")
        return reason or ", ".join(f"{r['root']} {r['state']}" for r in reply["revocations"])

    first = stop(carrier["id"])
    c.ask("AbandonPermits", permits=[c.admit("crm", sibling, "k")[1]["permit"]], note="nobody can tell")
    if c.revoke("run")[0] != "FORCED" or stop(carrier["id"]) != first:
        raise Broken("the root is not forced, or the stop changed at once")
    if CONTROL:
        time.sleep(5)
    else:
        wait_for(lambda: c.has_left("run"), 40, "the root did not leave")
    again, unborn = stop(carrier["id"]), stop("run/1/99")
    return again != first or unborn != "NOT_FOUND", (
        f"the stop was '{first}', and is now '{again}'; a carrier that never existed gets {unborn}"
    )


run(main)
