# mark: fixed
"""A rebound carrier is stopped while it has a call open. --control revokes both of its roots in place of the stop."""

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        agent = c.spawn(c.root("old"), "agent")
        c.root("new")
        need(c.rebind(agent, "new")[0] is None, "the rebind failed")
        need(c.admit(agent)[0] is None, "Admit failed")
        what = ("old", "new") if CONTROL else ("--carrier", agent["id"])
        ran = c.cli("revoke", *what, "--reason", "it loops", "--yes", "--wait", "3s")
        print(ran.stdout)
        need(ran.returncode == 3, f"it should wait for the permit: {ran}")
        need(c.commit(agent, seconds=0)[0] is not None, "the carrier should be fenced")
        false = [line.strip() for line in ran.stdout.splitlines() if "still acts" in line]
        if false:
            return True, "the carrier is fenced for good under both roots, and the report says: " + false[0]
        return False, "the report does not say that the fenced carrier goes on"


main(scene)
