# mark: fixed
"""A person adds a column "Outcome" to a CSV export, and writes there that one call failed and one committed.
`permit amend --outcome failed` must not amend the committed one. With --control they write into the export's own column."""

import csv

from rig import *


def main(folder):
    c = Cluster(folder + "/c", "--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0)
    carrier, found = c.spawn(c.root("run", ["crm"]), ["crm"]), {"update-1": "failed", "update-2": "committed"}
    for key in found:
        c.settle("crm", c.admit("crm", carrier, key, holder=key)[1]["permit"], "unknown")
    rows = list(csv.DictReader(c.must_cli("ledger", "export", "run", "--csv").splitlines()))
    for row in rows:
        row["outcome" if CONTROL else "Outcome"] = found[row["key"]]
    with open(folder + "/rows.csv", "w", newline="") as f:
        csv.writer(f).writerows([rows[0].keys(), *(row.values() for row in rows)])
    code, out, _ = c.cli(
        "permit",
        "amend",
        "--from",
        folder + "/rows.csv",
        "--outcome",
        "failed",
        "--note",
        "see sheet",
        "--yes",
        "--json",
    )
    amended = [json.loads(line)["key"] for line in out.splitlines()]
    return (
        "update-2" in amended,
        f"the sheet says {found}; permit amend exits {code}, and has amended {amended} to failed",
    )


run(main)
