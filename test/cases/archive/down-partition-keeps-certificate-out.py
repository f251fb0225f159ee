# mark: sometimes
"""A root with an unknown outcome is certified, and that outcome's partition goes down at once. The certificate must reach
the archive. With --control the outcome is committed."""

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(folder + "/c", "--services", "crm", "--partitions", 1, "--archive", archive)
    why, admitted = c.admit("crm", c.spawn(c.root("run", ["crm"]), ["crm"]), "update-1")
    if why or c.settle("crm", admitted["permit"], "committed" if CONTROL else "unknown")[0]:
        raise Broken("the effect failed")
    await_archived(archive, c.trust)
    if c.revoke("run")[0]:
        raise Broken("the revoke failed")
    wait_for(
        lambda: predicate(c.ask("GetCertificate", root="run", epoch=1)["envelope"])["verdict"] != "pending",
        15,
        "the certificate is not final",
    )
    c.stop(*c.names("sink"))
    copied = any(check_archive(archive, c.trust)[1].get("certificates") or time.sleep(1) for _ in range(20))
    return not copied, f"the final certificate is {'in the archive' if copied else 'not in the archive after 20 s'}"


run(main)
