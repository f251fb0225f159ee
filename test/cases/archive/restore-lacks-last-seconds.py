"""A payment is confirmed just after the store's last upload, and the cluster is lost. The restore must have its row.
With --control the archive catches up first."""

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(folder + "/c", "--services", "payments", "--partitions", 1, "--archive", archive)
    job = c.spawn(c.root("run", ["payments"]), ["payments"])
    await_archived(archive, c.trust)
    if not CONTROL:
        os.rename(archive, archive := folder + "/out-of-reach")
    if c.pay(job, "last")[0]:
        raise Broken("the payment failed")
    if CONTROL:
        await_archived(archive, c.trust)
    trust = c.lose()
    rows, _ = Cluster(folder + "/new", "--restore-from", archive, "--trust", trust).ledger("run")
    return not rows, f"the restored ledger has {len(rows)} of 1 confirmed rows"


run(main)
