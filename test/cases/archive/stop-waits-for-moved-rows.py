# mark: heavy
"""A carrier's old rows have moved to the archive, and the store is down when the carrier is stopped. The stop should get its
certificate, as a root's revoke would. With --control the store stays up."""

import concurrent.futures
import glob
import re

from rig import *


def main(folder):
    archive = folder + "/a"
    c = Cluster(folder + "/c", "--services", "payments", "--shards", 1, "--archive", archive, "--archive-after", "1s")
    carrier = c.spawn(c.root("run", ["payments"]), ["payments"])
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        if any(reason for reason, _ in pool.map(lambda n: c.pay(carrier, str(n)), range(4200))):
            raise Broken("a payment failed")
    wait_for(lambda: glob.glob(archive + "/*/payments.*/packs/*/*"), 90, "no rows have moved")
    time.sleep(3)
    if not CONTROL:
        os.rename(archive, archive + ".away")
    _, out, err = c.cli("revoke", "--carrier", carrier["id"], "--reason", "it loops", "--yes")
    stop = re.search(r"stop-[0-9a-f]+", out + err)
    if not stop:
        raise Broken(f"there is no stop: {out} {err}")
    time.sleep(5)
    reason, _ = c.attempt("GetCertificate", None, 5, root=stop[0], epoch=1)
    return bool(reason), f"the stop's certificate is {reason or 'there'}"


run(main)
