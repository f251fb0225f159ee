# mark: fixed
"""`incident show` exits 0 while an effect may still land. In the control no call is left open."""

from rig import CONTROL, main, need


def case(f):
    status = 201 if CONTROL else 500
    need(f.post(f.spawn(f.root("run-1"), "buyer"), "order", status) == status, "the API's answer did not arrive")
    want = 0 if CONTROL else 3
    cut = f.run("revoke", "run-1", "--reason", "a test", "--yes", "--wait", "30s" if CONTROL else "2s")
    need(cut.returncode == want, f"the revoke exited {cut.returncode}")
    incident = f.must("incident", "list").splitlines()[1].split()[0]
    state, show = f.run("revocation", "--incident-id", incident), f.run("incident", "show", incident)
    print(show.stdout)
    need(state.returncode == want, f"`revocation` exited {state.returncode}")
    return (
        show.returncode != want,
        f"for one incident, `revocation` exited {want} and `incident show` {show.returncode}",
    )


main(case)
