# mark: fixed
"""A rebound carrier is stopped after its parent, under two live roots, and the cluster is lost. In the restored cluster
the same call must give the same acknowledged stops. With --control the parent is not stopped."""

import sys

from rig import *


def main(folder):
    archive = folder + "/a"
    shape = ["--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0, "--archive", archive]
    c = Cluster(folder + "/c", *shape, binary=os.environ["ROOTFENCE_0_6"] if "--older" in sys.argv else None)
    parent = c.spawn(c.root("first", ["crm"]), ["crm"])
    carrier = c.spawn(parent, ["crm"])
    c.root("second", ["crm"])
    c.ask("Rebind", carriers=[carrier["id"]], toRoot="second", toEpoch=1)
    if not CONTROL:
        c.ask("RevokeCarrier", carrier=parent["id"], reason="it loops")
    stops = [state["root"] for state in c.ask("RevokeCarrier", carrier=carrier["id"], reason="it loops")["revocations"]]
    for stop in stops:
        c.ask("GetCertificate", root=stop, epoch=1)
    await_archived(archive, c.trust)
    trust = c.lose()
    c = Cluster(folder + "/next", "--restore-from", archive, "--trust", trust, "--edges", 0, "--old-nodes-stopped")
    reason, reply = c.attempt("RevokeCarrier", carrier=carrier["id"], reason="it loops")
    again = reason or [state["root"] for state in reply["revocations"]]
    return again != stops, f"the stops {stops} were acknowledged, and the same call now gives {again}"


run(main)
