# mark: fixed
"""A key that is pasted as a root's id does not reach auditors. --control pastes it into a label."""

from rig import CONTROL, Cluster, main


def scene():
    with Cluster() as c:
        auditor, leaked = c.key("auditor", "auditor"), c.key("second", "operator")
        pasted = {"root": "run", "labels": {"key": leaked}} if CONTROL else {"root": leaked}
        why, _ = c.api("Authority/CreateRoot", {**pasted, "services": ["tickets"]})
        shown = leaked in c.ok("root", "list", "--json", key=auditor)
    return shown, f"CreateRoot gets {why or 'a root'}; an auditor can read the key: {shown}"


main(scene)
