# mark: fixed
"""Release 0.6.0 let a token be a root's id. After the upgrade, such a root is revoked from a list, and is never taken
for the root that the token belongs to. --control is the same."""

import os

from proxyrig import Api, Cluster, need, run, wait_for


def main():
    c = Cluster(Api(lambda r: r.reply(200)).url)
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]
    with c:
        ids = [c.must("root", "create", "b", "--service", "api"), "job-rfk_export_nightly"]
        for root in ids:
            c.must("root", "create", root, "--service", "api", "--label", "by=thief")
        c.upgrade_from_below_version_7(new)
        wait_for(lambda: c.cli("root", "list").returncode == 0, 40, "the upgraded cluster does not serve")
        c.save("list.csv", c.must("root", "list", "--label", "by=thief", "--csv") + "\n")
        listed, out = os.path.join(c.dir, "list.csv"), os.path.join(c.dir, "out")
        need(os.path.exists(listed), "the list was not saved")
        revoke = ("revoke", "--reason", "leak", "--yes")
        steps = [
            ((*revoke, ids[0]), 1, 'it is a root\'s id, and also a token of epoch 1 of the root "b"'),
            *2 * [((*revoke, "--from", listed, "--out", out), 0, "2 of 2 acknowledged")],
            (("bundle", "--from", out, "--out", out + ".zip"), 0, "2 of 2 quiescent"),
            *[(("root", "list", "--state", "acknowledged", "--json"), 0, root) for root in ids],
            (("spawn", "agent", "--service", "api", "--token", ids[0]), 0, "rft1_"),
        ]
        for args, code, words in steps:
            done = c.cli(*args)
            if done.returncode != code or words not in done.stdout + done.stderr:
                return True, f"{args[0]} exited {done.returncode}: {done.stdout + done.stderr}"
        return False, "both roots were revoked, and the token's own root is live"


run(main)
