# mark: open
"""A provider's event is accepted while the archive's store is down, and the cluster is then lost. The person gets a new root
in the restored cluster, and the provider sends the same event again. The new root must stay live.

--control keeps the store up."""

import urllib.request

from provider import Provider
from rig import *


def push(c, event):
    def accepted():
        url = c.nodes[0]["url"] + "/providers/corp/events"
        with contextlib.suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(
                urllib.request.Request(url, event.encode(), {"Content-Type": "application/secevent+jwt"}), timeout=20
            )

    wait_for(accepted, 30, "the event was not accepted")


def main(folder):
    archive, services = folder + "/a", [{"name": "payments", "handler": "payments", "partitions": 1}]
    c, provider, labels = (
        Planned(folder + "/c", services, shards=1, archive={"location": archive}),
        Provider(),
        {"owner": "ada@example.com"},
    )
    c.must_cli(
        "provider",
        "set",
        "corp",
        "--issuer",
        provider.url,
        "--audience",
        "fence",
        "--keys-url",
        provider.url + "/keys",
        "--email-label",
        "owner",
    )
    c.root("earlier", ["payments"], labels=labels)
    await_archived(archive, c.trust)
    event = provider.disabled(labels["owner"])
    if not CONTROL:
        os.rename(archive, archive + ".away")
    push(c, event)
    if CONTROL:
        await_archived(archive, c.trust)
    flags = "--restore-from", archive, "--trust", c.lose(), "--old-nodes-stopped"
    if not CONTROL:
        os.rename(archive + ".away", archive)
    c = Planned(folder + "/next", services, *flags, shards=1, archive={"location": archive})
    later = c.spawn(c.root("later", ["payments"], labels=labels), ["payments"])
    time.sleep(2)
    push(c, event)
    time.sleep(2)
    reason = c.pay(later, "refund")[0]
    return reason == "REVOKED", f"after the repeated event, the new root's payment is {reason or 'committed'}"


run(main)
