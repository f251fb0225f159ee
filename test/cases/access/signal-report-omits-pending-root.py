# mark: fixed
"""The report on a provider's signal names a call of the person's that may still land.

One of her two roots has ended itself just before the event, and has an open permit. --control leaves that root live.
"""

from rig import CONTROL, Cluster, Provider, main, need


def scene():
    with Cluster() as c:
        provider, labels = Provider(), {"owner": "ada@example.com"}
        provider.add_to(c)
        c.agent("idle-run", labels=labels)
        grant = c.root("busy-run", ["crm"], labels)
        permit = c.open_permit(c.spawn(grant, ["crm"], "worker")[0], "order-1")
        if not CONTROL:
            need(c.api("Authority/Finish", {"token": grant["token"], "waitMs": 200})[0] == "PENDING", "not pending")
        need(provider.push(c.of("authority")[0], provider.disabled(labels["owner"])) == 202, "the event was refused")
        report = " ".join(e["detail"] for e in c.audit("signal-revoked"))
        by_label = c.must("authority", "Authority/Revoke", {"labels": labels, "dryRun": True})["revocations"]
        need([r["root"] for r in by_label] == ["busy-run"], "a revoke by label does not name the pending root")
        c.must("crm", "Sink/Settle", {"permit": permit, "outcome": "committed"})
    return "busy-run" not in report, f"a call of busy-run landed after the signal, whose report is: {report}"


main(scene)
