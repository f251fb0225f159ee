# mark: fixed
"""A key's first revoke by label, if it succeeds, has taken every matching root, whatever another key has sent before.

A key that is limited to its own roots has sent a revoke with the same labels and request id. With the argument
`block`, the other key is a full revoker, whose block has since been lifted. --control gives its call another id.
"""

import sys

from rig import CONTROL, Cluster, main, need

BLOCK = "block" in sys.argv


def scene():
    with Cluster() as c:
        tenant, labels = c.key("tenant", "issuer,revoker" if BLOCK else "issuer,revoker:tenant"), {"owner": "ada"}
        c.agent("tenants-run", labels=labels, key=tenant)
        request = {"labels": labels, "requestId": "incident-12", "block": BLOCK}
        first = {**request, "reason": "ours"} | ({"requestId": "the-tenants-own"} if CONTROL else {})
        need(c.api("Authority/Revoke", first, tenant)[0] is None, "the other key could not revoke its own root")
        if BLOCK:
            c.must("authority", "Authority/Unblock", {"labels": labels, "requestId": "she-is-back"})
        others = [c.agent(f"run-{i}", labels=labels) for i in range(5)]
        why, answer = c.api("Authority/Revoke", {**request, "reason": "she has left"})
        if why == "KEY_REUSED":
            return False, "the operator's revoke was refused as KEY_REUSED"
        need(why is None, f"the operator's revoke got {why}")
        states, acting = {r["state"] for r in answer["revocations"]}, sum(c.acts(carrier) for carrier in others)
        blocks = len(c.must("authority", "Authority/ListBlocks", {})["blocks"])
    return acting > 0 or blocks != BLOCK, (
        f"the operator's first revoke succeeded ({', '.join(states)}), {acting} of 5 matching roots act, "
        f"and {blocks} blocks stand"
    )


main(scene)
