# mark: fixed
"""A worker's own live token in its permit's operation or reference must not reach auditors. A person's reference is
masked already. --control leaves the token out."""

from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        auditor, agent = c.key("auditor", "auditor"), c.agent("run", ("crm", "tickets"))
        path = "/callbacks/" + ("7" if CONTROL else agent["token"])
        c.cli("permit", "admit", "crm", "a", "--holder", "h", "--operation", "POST " + path, "--token", agent["token"])
        word = {"permit": c.open_permit(agent, "b"), "outcome": "committed", "externalRef": path}
        need(c.call("crm", "Sink/Settle", word).reason in (None, "INVALID"), "not settled")
        reads = ("permit list --json", "ledger export run")
        places = [read for read in reads if agent["token"] in c.cli(*read.split(), key=auditor).out]
        need(c.acts(agent), "the token does not work")
    return bool(places), f"an auditor reads the live token in: {', '.join(places) or 'nothing'}"


main(scene)
