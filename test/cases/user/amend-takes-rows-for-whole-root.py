# mark: fixed
"""One row of `ledger export`, without its columns "carrier" and "key", amends every unknown effect of its root.

The control keeps all the columns.
"""

import csv
import io

from rig import CONTROL, main, need


def case(f):
    root = f.root("run-1")
    for name in ("looked-up", "payer"):
        need(f.post(f.spawn(root, name), name, 406) == 406, "the API's 406 did not arrive")
    need("payer" in f.api.done, "the API did not do the payer's request")
    f.must("revoke", "run-1", "--reason", "a test", "--yes")

    rows = list(csv.DictReader(io.StringIO(f.must("ledger", "export", "run-1", "--csv"))))
    need([row["outcome"] for row in rows] == ["unknown"] * 2, f"two unknown rows were expected: {rows}")
    columns = (
        list(rows[0]) if CONTROL else ["id", "root", "epoch", "service", "outcome", "time", "attemptId", "operation"]
    )
    with open(f.dir / "checked.csv", "w", newline="") as file:
        sheet = csv.DictWriter(file, columns, extrasaction="ignore")
        sheet.writeheader()
        sheet.writerows(row for row in rows if row["key"] == "looked-up")

    amend = f.run(
        "permit", "amend", "--from", "checked.csv", "--outcome", "failed", "--note", "not in the log", "--yes"
    )
    print(amend.stdout + amend.stderr)
    certificate = f.run("certificate", "run-1").stdout
    print(certificate)
    payer = next(line for line in certificate.splitlines() if "payer (task" in line).split("): ")[1]
    return not payer.startswith("indeterminate"), (
        f"a list of one row was amended (exit {amend.returncode}), and the certificate calls the carrier "
        f'of the other row, whose request the API did, "{payer}"'
    )


main(case)
