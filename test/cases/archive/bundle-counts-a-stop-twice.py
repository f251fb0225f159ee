"""A carrier pays once and is stopped, and then its root is revoked. The summary of a bundle of both certificates should count
one effect. With --control the bundle has only the root."""

import re

from rig import *


def main(folder: str) -> tuple[bool, str]:
    c = Cluster(folder + "/c", "--services", "payments", "--shards", 1)
    carrier = c.spawn(c.root("run", ["payments"]), ["payments"])
    if c.pay(carrier, "once")[0]:
        raise Broken("the payment failed")
    _, out, err = c.cli("revoke", "--carrier", carrier["id"], "--reason", "it loops", "--yes")
    stop = re.search(r"stop-[0-9a-f]+", out + err)
    if not stop:
        raise Broken(f"there is no stop: {out} {err}")
    c.cli("revoke", "run", "--reason", "it is over", "--yes")
    _, out, err = c.cli("bundle", "run", *([] if CONTROL else [stop[0]]), "--out", folder + "/b.zip")
    counted = re.search(r"; (\d+) effect", out)
    if not counted:
        raise Broken(f"there is no summary: {out} {err}")
    return counted[1] != "1", f"the summary's count of effects is {counted[1]}"


run(main)
