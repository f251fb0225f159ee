# mark: fixed
"""A key's revoke is pending when the cluster is lost. Release 0.6.0 restores the cluster, the root leaves for the
archive, and the cluster is upgraded. The root is revoked again for another reason, and must stay in the first incident
alone. With --control this release makes the restore."""

from rig import *


def main(folder):
    old, archive = os.environ.get("ROOTFENCE_0_6"), folder + "/a"
    if not old:
        raise Broken("set ROOTFENCE_0_6")
    layout = ("--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0)
    c = Cluster(folder + "/c", *layout, "--archive", archive, binary=old)
    c.admit("crm", c.spawn(c.root("run", ["crm"]), ["crm"]), "refund-1")
    c.revoke("run", wait_ms=100)
    await_archived(archive, c.trust)
    restorer = None if CONTROL else old
    restore = ("--restore-from", archive, "--trust", c.lose(), "--edges", 0, "--archive-after", "1s")
    c = Cluster(folder + "/next", *restore, binary=restorer)
    wait_for(lambda: c.has_left("run"), 40, "the root did not leave")
    if restorer:
        c.upgrade_from_version_6()
    wait_for(lambda: "The cluster version is 8" in c.cli("status")[1], 40, "the version did not rise")
    time.sleep(2)
    c.attempt("Revoke", roots=[{"root": "run", "epoch": 1}], reason="later")
    events = [line.split()[-1] for line in c.must_cli("audit", "--action", "revoke").splitlines() if "run/1" in line]
    return "later" in events, f"the audit log has revokes of the one epoch for {events}"


run(main)
