# mark: fixed
"""A cluster is lost while a root has a call open. Release 0.6.0 restores it, and it is then upgraded. One command
revokes that root and a new one, and ends as forced. The period's bundle must not be whole and quiescent without the
forced root. With --control this release makes the restore."""

from rig import *


def main(folder):
    old, archive = os.environ.get("ROOTFENCE_0_6"), folder + "/a"
    if not old:
        raise Broken("set ROOTFENCE_0_6")
    layout = ("--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0)
    c = Cluster(folder + "/c", *layout, "--archive", archive, binary=old)
    c.admit("crm", c.spawn(c.root("before", ["crm"]), ["crm"]), "refund-1")
    await_archived(archive, c.trust)
    restorer = None if CONTROL else old
    c = Cluster(folder + "/next", "--restore-from", archive, "--trust", c.lose(), "--edges", 0, binary=restorer)
    if restorer:
        c.upgrade_from_version_6()
    wait_for(lambda: "The cluster version is 8" in c.cli("status")[1], 40, "the version did not rise")
    c.root("after", ["crm"])
    time.sleep(2)
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    if (revoked := c.cli("revoke", "before", "after", "--reason", "leak", "--yes")[0]) != 3:
        raise Broken(f"the revoke exits {revoked}")
    c.cli("bundle", "--since", since, "--out", folder + "/b.zip")
    code, out, _ = cli("verify", folder + "/b.zip", "--trust", c.trust, "--json")
    roots = [s["root"] for s in json.loads(out)["bundle"]["summaries"]]
    return code == 0, f"the revoke of two roots was forced; the period's bundle has {roots}, and verify exits {code}"


run(main)
