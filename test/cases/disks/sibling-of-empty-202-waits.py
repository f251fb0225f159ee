"""A guard's call gets a 202 with no body. That is an answer, so a sibling with the same key and payload must be admitted (C36).
With --control the 202 has a body."""

import sys

from nodes import Cluster, b64, give_up

with Cluster([{"name": "billing", "external": True, "partitions": 1}]) as c:
    root = c.must("authority", "Authority/CreateRoot", {"root": "run", "services": ["billing"]})["token"]
    specs = [{"name": name, "kind": "job", "services": ["billing"]} for name in ("first", "sibling")]
    first, sibling = c.must("authority", "Authority/Spawn", {"token": root, "carriers": specs})["carriers"]
    call = {"key": "k", "payloadDigest": b64(bytes(32)), "holder": "h", "exclusive": True}
    permit = c.must("billing", "Sink/Admit", {**call, "token": first["token"]})["permit"]
    answer = {"outcome": "open", "declaration": "final-status=202", "result": b64(b"{}" * ("--control" in sys.argv))}
    c.must("billing", "Sink/Settle", {"permit": permit, **answer})
    reason = c.call("billing", "Sink/Admit", {**call, "token": sibling["token"]}, seconds=8)[0]
    reason in (None, "IN_PROGRESS") or give_up(f"the sibling got {reason}")
    print("after the 202, the sibling is", reason or "admitted")
    sys.exit(1 if reason else 0)
