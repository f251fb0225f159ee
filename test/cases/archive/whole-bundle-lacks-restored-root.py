# mark: fixed
"""A root has a call open when its cluster is lost. In the restored cluster, one command revokes it and a new root, and
ends as forced. The bundle of that period must not be whole and quiescent without it. With --control the root is not ended by a
restore: its permit is abandoned, and it finishes."""

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(
        folder + "/c", "--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0, "--archive", archive
    )
    root = c.root("before", ["crm"])
    permit = c.admit("crm", c.spawn(root, ["crm"]), "refund-1")[1]["permit"]
    if CONTROL:
        c.must_cli("permit", "abandon", permit, "--note", "gone", "--yes")
        c.attempt("Finish", token=root["token"])
    else:
        await_archived(archive, c.trust)
        trust = c.lose()
        c = Cluster(folder + "/next", "--restore-from", archive, "--trust", trust, "--edges", 0, "--old-nodes-stopped")
    c.root("after", ["crm"])
    time.sleep(1.1)
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    revoked, out, _ = c.cli("revoke", "before", "after", "--reason", "leak", "--yes", "--out", folder + "/o")
    if revoked != 3:
        raise Broken(f"the revoke exits {revoked}")
    c.cli("bundle", "--since", since, "--out", folder + "/b.zip")
    print(out + cli("verify", folder + "/b.zip", "--trust", c.trust)[1])
    code, out, _ = cli("verify", folder + "/b.zip", "--trust", c.trust, "--json")
    roots = [s["root"] for s in json.loads(out)["bundle"]["summaries"]]
    return (
        code == 0,
        f"the revoke of two roots ended as forced; the period's bundle has {roots}, and verify exits {code}",
    )


run(main)
