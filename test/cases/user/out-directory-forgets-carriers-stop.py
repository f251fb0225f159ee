# mark: fixed
"""`--from DIR` leaves out the stops that `revoke --carrier --out DIR` made. The control revokes the whole root instead."""

from rig import CONTROL, main, need


def case(f):
    first, second = (f.spawn(f.root(name), "buyer") for name in ("run-1", "run-2"))
    need(f.post(first, "first-order") == 201 and f.post(second, "second-order") == 201, "an order failed")
    need(f.post(second, "stuck", 500) == 500, "the API's 500 did not arrive")
    flags = ["--reason", "INC-9", "--yes", "--out", "incident"]
    f.must("revoke", "run-1", *flags)
    cut = f.run("revoke", *(["run-2"] if CONTROL else ["--carrier", "run-2/1/1"]), *flags, "--wait", "2s")
    need(cut.returncode == 3, f"the second revoke should be pending: {cut.stderr}")

    state = f.run("revocation", "--from", "incident")
    print(state.stdout)
    export = f.run("ledger", "export", "--from", "incident", "--csv")
    lacks = export.returncode == 0 and "second-order" not in export.stdout
    return state.returncode == 0 or lacks, (
        f"with one of the directory's two revokes pending, `revocation --from` exited {state.returncode}; "
        f"`ledger export --from` exited {export.returncode}, {'without' if lacks else 'with'} that carrier's order"
    )


main(case)
