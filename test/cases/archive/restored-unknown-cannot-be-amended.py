"""A person finds out what an unknown outcome was, after a restore. The certificate must get a revision (C47).
With --control there is no restore."""

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(folder + "/c", "--services", "crm", "--partitions", 1, "--archive", archive)
    job = c.spawn(c.root("run", ["crm"]), ["crm"])
    c.settle("crm", c.admit("crm", job, "update-1")[1]["permit"], "unknown")
    if c.revoke("run")[0]:
        raise Broken("the revoke failed")
    if not CONTROL:
        await_archived(archive, c.trust)
        trust = c.lose()
        c = Cluster(folder + "/new", "--restore-from", archive, "--trust", trust)
    why, _ = c.attempt("AmendOutcome", service="crm", carrier=job["id"], key="update-1", outcome="failed", note="no")
    revision = c.ask("GetCertificate", root="run", epoch=1).get("revision", 0)
    return revision == 0, f"the amendment got {why or 'success'}, and the certificate is revision {revision}"


run(main)
