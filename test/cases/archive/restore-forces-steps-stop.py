# mark: fixed
"""A workflow is handed over to `second`, and a step that it begins there is stopped. The cluster is lost. In the
restored cluster the same call must give the same acknowledged stop. With --control the child is a job."""

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(
        folder + "/c", "--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0, "--archive", archive
    )
    workflow = c.spawn(c.root("first", ["crm"]), ["crm"])
    c.root("second", ["crm"])
    c.ask("Rebind", carriers=[workflow["id"]], toRoot="second", toEpoch=1)
    c.revoke("first")
    spec = {"name": "pay", "kind": "job" if CONTROL else "step", "services": ["crm"]}
    [child] = c.ask("Spawn", token=workflow["token"], carriers=[spec])["carriers"]
    stops = [state["root"] for state in c.ask("RevokeCarrier", carrier=child["id"], reason="it loops")["revocations"]]
    for stop in stops:
        c.ask("GetCertificate", root=stop, epoch=1)
    await_archived(archive, c.trust)
    trust = c.lose()
    c = Cluster(folder + "/next", "--restore-from", archive, "--trust", trust, "--edges", 0, "--old-nodes-stopped")
    reason, reply = c.attempt("RevokeCarrier", carrier=child["id"], reason="it loops")
    again = reason or [state["root"] for state in reply["revocations"]]
    return again != stops, f"the stops {stops} were acknowledged, and the same call now gives {again}"


run(main)
