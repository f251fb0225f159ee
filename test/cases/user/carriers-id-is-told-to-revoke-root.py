# mark: fixed
"""`revoke CARRIER` says that a carrier stops only with its whole root. The control gives the id to --carrier."""

from rig import CONTROL, main, need


def case(f):
    root = f.root("run-1")
    looper, payroll = f.spawn(root, "looper"), f.spawn(root, "payroll")
    first = f.run("revoke", *(["--carrier"] if CONTROL else []), "run-1/1/1", "--reason", "it loops", "--yes")
    said = " ".join(first.stderr.split())
    f.must("revoke", "--carrier", "run-1/1/1", "--reason", "it loops", "--yes")
    need((f.post(looper, "a"), f.post(payroll, "b")) == (403, 201), "the carrier did not stop alone")
    wrong = first.returncode != 0 and ("only with its whole root" in said or "--carrier" not in said)
    return wrong, f"the carrier can be stopped alone, and the first command exited {first.returncode} with: {said}"


main(case)
