"""The time of a row that version 1 recorded is edited in an export. `verify` must refuse it.
With --control its key is edited instead."""

from rig import *

DATA = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../certificate/testdata")


def verify(ledger):
    return cli("verify", f"{DATA}/format-1/quiescent.dsse.json", "--trust", f"{DATA}/trust.json", "--ledger", ledger)[0]


def main(folder):
    honest, edited = f"{DATA}/format-1/quiescent.jsonl", f"{folder}/edited.jsonl"
    with open(honest) as f:
        rows = [json.loads(line) for line in f]
    rows[0]["key" if CONTROL else "timeMs"] = "1700000000000"
    with open(edited, "w") as f:
        f.writelines(json.dumps(row) + "\n" for row in rows)
    before, after = verify(honest), verify(edited)
    return before == after, f"verify exits {before} for the export, and {after} for the edited one"


run(main)
