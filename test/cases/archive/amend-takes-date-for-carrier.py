# mark: fixed
"""A ledger export has a title with a date above its header, as a spreadsheet's report has. `permit amend --from` must
pass over that title, as 0.6.0 does. --control writes the date with dashes."""

from rig import *


def main(folder):
    c = Cluster(folder + "/c", "--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0)
    carrier = c.spawn(c.root("run", ["crm"]), ["crm"])
    c.settle("crm", c.admit("crm", carrier, "update-1")[1]["permit"], "unknown")
    with open(folder + "/rows.csv", "w") as f:
        f.write(f"Checked on {'2027-11-25' if CONTROL else '11/25/2027'}\n")
        f.write(c.must_cli("ledger", "export", "run", "--csv"))
    code, _, err = c.cli("permit", "amend", "--from", f.name, "--outcome", "failed", "--note", "not there", "--yes")
    return code != 0, f"it exits {code}: {' '.join(err.split())[-200:]}"


run(main)
