# mark: fixed
"""A call is not processed, as with a 429, and its retry with the same key ends as unknown. `permit amend --from` must take
that unknown row of the export. With --control there is no first attempt."""

from rig import *


def main(folder):
    c = Cluster(folder + "/c", "--services", "crm", "--shards", 1, "--partitions", 1, "--edges", 0)
    carrier = c.spawn(c.root("run", ["crm"]), ["crm"])
    for outcome in ["unknown"] if CONTROL else ["not_processed", "unknown"]:
        refusal, why = c.settle("crm", c.admit("crm", carrier, "update-1", holder=outcome)[1]["permit"], outcome)
        if refusal:
            raise Broken(why)
    rows = [
        row for row in c.must_cli("ledger", "export", "run").splitlines() if json.loads(row)["outcome"] == "unknown"
    ]
    with open(folder + "/rows.jsonl", "w") as f:
        f.write(rows[0] + "\n")
    code, _, err = c.cli(
        "permit", "amend", "--from", folder + "/rows.jsonl", "--outcome", "committed", "--note", "in the log", "--yes"
    )
    return code != 0, f"permit amend exits {code}: {' '.join(err.split())}"


run(main)
