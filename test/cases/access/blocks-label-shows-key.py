# mark: fixed
"""A live API key in the label of a block must not reach auditors, as it does not from a root's label.

--control puts it into the block's reason."""

from rig import CONTROL, Cluster, main


def scene():
    with Cluster() as c:
        auditor, leaked = c.key("auditor", "auditor"), c.key("second", "operator")
        label, why = ("second", leaked) if CONTROL else (leaked, "it has leaked")
        code = c.cli("revoke", "--label", "key=" + label, "--block", "--reason", why, "--yes").code
        places = [a for a in ("blocks", "audit") if leaked in c.ok(a, "--json", key=auditor)]
    return bool(places), f"the block exits {code}, and an auditor reads the key in: {', '.join(places) or 'nothing'}"


main(scene)
