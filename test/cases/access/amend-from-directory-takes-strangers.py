# mark: fixed
"""An incident's directory has the revoke of "bad", and the stop of one carrier. That carrier was rebound from "old",
which was revoked before, for another reason. `permit amend --from DIR` must not amend the effects of old's other
carriers. --control leaves the stop out."""

from rig import CONTROL, Cluster, main, need


def scene():
    with Cluster("--services", "crm", "--finished-within", "crm=1s") as c:
        survivor, stranger = c.agent("old", ("crm",)), c.agent("old", ("crm",), name="stranger")
        for agent, key in ((stranger, "strangers-order"), (c.agent("bad", ("crm",)), "bad-order")):
            word = {"permit": c.open_permit(agent, key), "outcome": "open"}
            need(c.call("crm", "Sink/Settle", word).reason is None, "not settled")
        c.root("new", ["crm"])
        c.ok("rebind", survivor["id"], "--to-root", "new", "--to-epoch", "1")
        c.ok("revoke", "old", "--reason", "last month", "--yes", "--out", "earlier")
        c.ok("revoke", "bad", "--reason", "today", "--yes", "--out", "incident")
        if not CONTROL:
            c.ok("revoke", "--carrier", survivor["id"], "--reason", "today", "--yes", "--out", "incident")
        ran = c.cli("permit", "amend", "--from", "incident", "--outcome", "failed", "--note", "none landed", "--yes")
        print(ran.out + ran.err)
        verdicts = {root: c.certificate(root)["verdict"] for root in ("bad", "old")}
        need(ran.code != 0 or verdicts["bad"] == "quiescent", f"nothing was amended: {verdicts}")
    return verdicts["old"] != "indeterminate", f"amend exits {ran.code}, and the verdicts are {verdicts}"


main(scene)
