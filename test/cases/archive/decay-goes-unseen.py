"""A byte changes in each pack of a root that has left the nodes. The cluster must notice, while a backup still has it.
With --control nothing changes."""

import glob

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(
        folder + "/c", "--services", "payments", "--partitions", 1, "--archive", archive, "--archive-after", "100ms"
    )
    if c.pay(c.spawn(c.root("run", ["payments"]), ["payments"]), "k")[0] or c.revoke("run")[0]:
        raise Broken("the payment or the revoke failed")
    c.ask("GetCertificate", root="run", epoch=1)
    wait_for(lambda: c.has_left("run") and check_archive(archive, c.trust)[1].get("ledgers"), 60, "it did not leave")
    for pack in [] if CONTROL else glob.glob(archive + "/*/payments.0/packs/*/*"):
        with open(pack, "r+b") as f:
            first = f.read(1)[0]
            f.seek(0)
            f.write(bytes([first ^ 1]))
    time.sleep(5)
    if check_archive(archive, c.trust)[0] == 0:
        return False, "the archive is sound"
    healthy = any(c.cli("status")[0] == 0 or time.sleep(1) for _ in range(10))
    return healthy, f"the archive is damaged, and the cluster says that it is {'' if healthy else 'not '}healthy"


run(main)
