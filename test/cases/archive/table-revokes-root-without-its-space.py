# mark: fixed
"""The text table of `root list` has only the root "run-1 ", with a space at its end. `revoke --from` that table must not
take the root "run-1" in its place. With --control the list is CSV."""

from rig import *


def main(folder):
    c = Cluster(folder + "/c", "--services", "payments", "--shards", 1, "--partitions", 1, "--edges", 0)
    meant = c.spawn(c.root("run-1 ", ["payments"], labels={"team": "bad"}), ["payments"])
    other = c.spawn(c.root("run-1", ["payments"], labels={"team": "good"}), ["payments"])
    with open(folder + "/list", "w") as f:
        f.write(c.must_cli("root", "list", "--label", "team=bad", *(["--csv"] if CONTROL else [])))
    code = c.cli("revoke", "--from", folder + "/list", "--reason", "leak", "--yes", "--out", folder + "/o")[0]
    listed, unlisted = (c.pay(carrier, "after")[0] or "committed" for carrier in (meant, other))
    return unlisted == "REVOKED" or code != 1 and listed != "REVOKED", (
        f"revoke exits {code}; a payment under the listed root: {listed}; under the other: {unlisted}"
    )


run(main)
