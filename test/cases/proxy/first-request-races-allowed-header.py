"""A service's first request comes while a left-out header is being allowed. A sibling's repeat must be the same effect.
Each of 16 services is tried once, with another delay. --control sends the request after the change."""

import json
import subprocess
import sys
import time

from rig import CONTROL, Api, Broken, Cluster, background, fetch, need, run

SERVICES = [f"api-{i}" for i in range(16)]


def pays_twice(c, api, service, delay):
    parent = c.must("root", "create", "run-" + service, "--service", service)
    one, two = (c.must("spawn", name, "--service", service, "--token", parent) for name in ("one", "two"))
    c.sinks = [n for n in c.nodes if n.get("service") == service]
    c.send(None, "GET", "/")  # It has no token, and so does not count as a request.
    change = background(
        fetch,
        c.nodes[0].get("operatorUrl") or c.nodes[0]["url"],
        "POST",
        "/rootfence.v1.Cluster/SetService",
        json.dumps({"service": service, "settings": {"allowHeaders": ["X-Forwarded-Proto"]}}),
        {"Content-Type": "application/json", "Authorization": "Bearer " + c.info["operatorKey"]},
    )
    change.join() if CONTROL else time.sleep(delay)
    api.seen.clear()
    for token in (one, two):
        got = c.send(token, "POST", "/payments", "k", b"{}", {"X-Forwarded-Proto": "https"})
        change.join()
        need(got.status == 201, f"a payment got {got}")
    need(change.result.reason in (None, "INVALID") and change.result.status, f"the change got {change.result}")
    return len({headers["Idempotency-Key"] for _, _, headers, _ in api.seen}) > 1


def main():
    api = Api(lambda r: r.reply(201, {"id": 7}))
    flags = [word for service in SERVICES for word in ("--protect", f"{service}={api.url}")]
    try:
        with Cluster(api.url, "--partitions", "1", *flags) as c:
            twice = any(pays_twice(c, api, service, 0.0005 * 1.4**i) for i, service in enumerate(SERVICES))
    except (Broken, OSError, subprocess.TimeoutExpired) as error:
        print("the script could not do its work:", error)
        sys.exit(2)
    return twice, f"a sibling's repeat reached the API with {'another' if twice else 'the same'} key"


run(main)
