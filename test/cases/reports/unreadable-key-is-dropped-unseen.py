# mark: fixed
"""A provider publishes two keys, and the thumbprint of the one that signs ends in "=". It then disables a person."""

import time

from issuer import Issuer
from rig import CONTROL, Api, Cluster, fetch, run

DISABLED = "https://schemas.openid.net/secevent/risc/event-type/account-disabled"


def main():
    with Cluster(Api(lambda r: r.reply(201)).url) as c:
        provider, node = Issuer(), c.nodes[0]["url"]
        provider.keys["keys"][0]["x5t"] = provider.b64(bytes(range(20))) + ("" if CONTROL else "=")
        provider.keys["keys"] += Issuer().keys["keys"]
        done = c.cli(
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
        if done.returncode and "key" in done.said and not CONTROL:
            return False, "the provider was refused: " + done.said.strip()
        parent = c.must("root", "create", "run-1", "--service", "api", "--label", "owner=ada@example.com")
        token = c.must("spawn", "agent", "--service", "api", "--token", parent)
        claims = {"sub_id": {"format": "email", "email": "ada@example.com"}, "events": {DISABLED: {}}}
        event = provider.sign(claims, "secevent+jwt")
        for _ in range(60):
            got = fetch(node, "POST", "/providers/corp/events", event, {"Content-Type": "application/secevent+jwt"})
            if got.status not in (0, 429, 503):
                break
            time.sleep(1)
        time.sleep(3)
        order, status = c.send(token, "POST", "/orders", "k1", b"x"), c.cli("status")
        missed = "corp" in c.cli("audit", "--action", "signal-missed").stdout
        return order.status == 201 and "corp" not in status.said and not missed, (
            f"the event got {got.status} {got.body[:150]!r}, the person's agent got {order}, "
            f"status exits {status.returncode}, and the audit log has {'a' if missed else 'no'} missed signal"
        )


run(main)
