# mark: fixed
"""A ledger export is sorted by line, which puts the rows of crm above its header. `permit amend --from` must amend every
row, or refuse the file. --control leaves the export unsorted."""

from rig import *


def main(folder):
    services = ["crm", "wiki"]
    c = Cluster(folder + "/c", "--services", ",".join(services))
    carrier = c.spawn(c.root("run", services), services)
    for service in services:
        c.settle(service, c.admit(service, carrier, "key-at-" + service)[1]["permit"], "unknown")
    lines = c.must_cli("ledger", "export", "run", "--csv").splitlines(keepends=True)
    if len(lines) != 3:
        raise Broken(f"the export is {lines}")
    with open(folder + "/rows.csv", "w") as f:
        f.writelines(lines if CONTROL else sorted(lines))
    code, out, err = c.cli("permit", "amend", "--from", f.name, "--outcome", "failed", "--note", "not there", "--yes")
    skipped = [service for service in services if "key-at-" + service not in out + err]
    return code == 0 and bool(skipped), f"it exits {code}, and says nothing of the rows of {skipped}"


run(main)
