# mark: fixed
"""trust.json is put back from a copy that is one `service add` old. The next command that writes it says to give it to
verifiers. It must then have the active key of each service, or the command must name that key.
--control puts the newest copy back."""

from rig import CONTROL, Cluster, main


def scene():
    with Cluster() as c:
        add = ("service", "add", "--handler", "tickets", "--shared")
        with open(c.info["trustFile"]) as f:
            older = f.read()
        c.ok(*add, "notes")
        if not CONTROL:
            c.write(c.info["trustFile"], older)
        added = c.cli(*add, "memos")
        if "notes" in added.out + added.err:
            return False, "the command names the key: " + added.out + added.err
        c.agent("run", ("notes",))
        revoke, status = c.cli("revoke", "run", "--reason", "test", "--yes", "--out", "o"), c.cli("status").code
    return (
        revoke.code != 0,
        f"{added.out.strip()} `status` exits {status}, and a revoke {revoke.code}: {revoke.err[-220:]}",
    )


main(scene)
