# mark: fixed
"""A host name or a file name with the part e30 is no JSON Web Token, although "e30" is base64 for "{}".

--control uses e29."""

from rig import CONTROL, Cluster, main, need

HOST = "db1.e29.example.com" if CONTROL else "db1.e30.example.com"


def scene():
    with Cluster() as c:
        wrong, text = [], f"{HOST} was breached"
        why, _ = c.api("Authority/CreateRoot", {"root": "other", "services": ["tickets"], "labels": {"host": HOST}})
        wrong += [f"the label is {why}"] * bool(why)
        why = c.try_spawn(c.root("run", ["crm"]), ["crm"], "patch " + HOST).reason
        wrong += [f"the carrier's name is {why}"] * bool(why)
        permit = c.open_permit(c.agent("run", ("crm",)), "order-1")
        word = {"permit": permit, "outcome": "committed", "note": "seen", "externalRef": f"https://{HOST}/orders/7"}
        need(c.api("Authority/SettlePermit", word)[0] is None, "not settled")
        c.ok("revoke", "run", "--reason", text, "--yes")
        stored = c.api("Authority/GetRevocation", {"root": "run", "epoch": 1})[1]["reason"]
        wrong += [f"the reason is stored as {stored!r}"] * (stored != text)
        ref = c.ledger("run")[0]["externalRef"]
        wrong += [f"the ledger's reference is {ref!r}"] * (ref != word["externalRef"])
    return bool(wrong), f"with {HOST}: {'; '.join(wrong) or 'all is kept'}"


main(scene)
