# mark: fixed
"""Two outputs of `root list --csv` are merged as `sort -u` does, which puts the row of the root "#4711" above the header.
`revoke --from` must take that root or refuse the list. With --control the lists are joined without sorting."""

from rig import *


def main(folder):
    c = Cluster(folder + "/c", "--services", "payments", "--shards", 1, "--partitions", 1, "--edges", 0)
    carrier = c.spawn(c.root("#4711", ["payments"], labels={"team": "support"}), ["payments"])
    c.root("run-1", ["payments"], labels={"team": "billing"})
    lines = []
    for team in "billing", "support":
        lines += c.must_cli("root", "list", "--label", "team=" + team, "--csv").splitlines(keepends=True)
    with open(folder + "/list.csv", "w") as f:
        f.writelines(lines if CONTROL else sorted(set(lines)))
    code, out, err = c.cli(
        "revoke", "--from", folder + "/list.csv", "--reason", "leak", "--yes", "--out", folder + "/o"
    )
    print(err + out)
    answer = c.pay(carrier, "after")[0] or "committed"
    return code != 1 and answer != "REVOKED", f"revoke exits {code}; a payment under the listed root #4711: {answer}"


run(main)
