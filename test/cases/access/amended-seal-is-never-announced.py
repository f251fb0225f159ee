# mark: fixed
"""A webhook that was told of a seal's indeterminate carrier gets `certificate.revised` once that is amended.

--control stops the carrier in place of finishing it, so that its certificate is a stop's.
"""

import json
import time

from rig import CONTROL, Cluster, Server, main, need, until


def scene():
    events = []
    receiver = Server(lambda _, body: (events.append(json.loads(body)), (200, b""))[1])
    with Cluster("--services", "tickets,crm", "--webhook", receiver.url) as c:
        grant = c.root("run", ["crm"])
        worker = c.spawn(grant, ["crm"], "worker")[0]
        settlement = {"permit": c.open_permit(worker, "order-1"), "outcome": "unknown", "upstreamFinished": True}
        c.must("crm", "Sink/Settle", settlement)
        if CONTROL:
            c.must("authority", "Authority/RevokeCarrier", {"carrier": worker["id"]})
        else:
            c.must("authority", "Authority/FinishCarrier", {"token": worker["token"]})
            for first in range(1, 10000, 1000):  # A full root seals its ended carriers.
                c.spawn(grant, ["crm"], *(f"job-{i}" for i in range(first, min(first + 1000, 10000))))
        told = until(lambda: [e["data"] for e in events if e["data"]["indeterminate"] == 1], 20)
        need(told, "no certificate with an indeterminate carrier was announced")
        epoch = {"root": told[0]["root"], "epoch": 1}
        amendment = {
            "service": "crm",
            "carrier": worker["id"],
            "key": "order-1",
            "outcome": "committed",
            "note": "seen",
        }
        c.must("authority", "Authority/AmendOutcome", amendment)
        revision = lambda: c.must("authority", "Authority/GetCertificate", epoch)["revision"]
        need(until(revision, 10) == 1, "the certificate has no new revision")
        began = time.monotonic()
        came = until(
            lambda: any(e["type"] == "certificate.revised" and e["data"]["root"] == epoch["root"] for e in events), 15
        )
        queued = c.must("authority", "Cluster/ListWebhooks", {})["webhooks"][0]["undelivered"]
    return not came, (
        f"{epoch['root']} was announced as indeterminate and has revision 1; after {time.monotonic() - began:.0f} s "
        f"certificate.revised {'came' if came else 'has not come'}, and {queued} events are queued"
    )


main(scene)
