"""A handover ends no call as OUTCOME_UNKNOWN. Sixteen callers commit at sink-0, which stays up, while sink-1 and sink-2
are stopped with SIGTERM and started in turn, each when safe-to-restart allows it. --control restarts nothing."""

import collections
import http.client
import json
import sys
import threading
import time

from nodes import Cluster, give_up

with Cluster([{"name": "tickets", "handler": "tickets"}]) as c:
    tokens, url = [c.carrier(f"run-{i}", ["tickets"]) for i in range(16)], c.urls("tickets")[0]
    reasons, unknown, stops, stopping, end = collections.Counter(), [], 0, [None], time.monotonic() + 60

    def work(token):
        conn = http.client.HTTPConnection(url.removeprefix("http://"), timeout=20)
        for i in range(1_000_000):
            if time.monotonic() > end:
                return
            began = time.monotonic()
            conn.request(
                "POST",
                "/rootfence.v1.Sink/Commit",
                json.dumps({"token": token, "key": f"key-{i}"}),
                {"Content-Type": "application/json"},
            )
            reply = conn.getresponse()
            body, reason = reply.read(), reply.headers.get("Rootfence-Reason")
            reasons[reason] += 1
            if reason == "OUTCOME_UNKNOWN":
                unknown.append((stops, stopping[0] and round(began - stopping[0], 3), json.loads(body)["message"]))

    threads = [threading.Thread(target=work, args=(t,)) for t in tokens]
    [t.start() for t in threads]
    while time.monotonic() < end - 4 and "--control" not in sys.argv:
        name = f"sink-{1 + stops % 2}"
        if c.run("node", "safe-to-restart", name)[0] == 0:
            stops, stopping[0] = stops + 1, time.monotonic()
            c.stop(name) == [0] or give_up("a node did not stop cleanly")
            c.start(name)
            time.sleep(1.5)
    [t.join() for t in threads]
    for stop, after, message in unknown[:8]:
        print(f"stop {stop}, sent {after} s after the signal: {message}")
    print(
        f"{stops} clean stops, {sum(reasons.values())} calls: {len(unknown)} ended as OUTCOME_UNKNOWN, "
        f"at {len({u[0] for u in unknown})} of the stops"
    )
    sys.exit(1 if unknown else 0)
