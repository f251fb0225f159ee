# mark: by-hand
"""A root has 9,800 carriers, and 600 callers stop 1,200 of them, with one call for each. The stops should be acknowledged.
--control spreads the carriers over roots of 200."""

import collections
from concurrent.futures import ThreadPoolExecutor

from rig import *


def main(folder):
    c = Planned(folder + "/c", [{"name": "payments", "handler": "payments", "partitions": 1}], shards=1)
    carriers = []
    for b in range(49):
        specs = [{"name": f"job-{b}-{i}", "kind": "job", "services": ["payments"]} for i in range(200)]
        root = c.root(f"run-{b * CONTROL}", ["payments"])
        carriers += c.ask("Spawn", token=root["token"], carriers=specs)["carriers"]

    def stop(carrier):
        body = {"carrier": carrier["id"], "reason": "test"}
        return c.once("authority", "Authority/RevokeCarrier", body, timeout=30)[0] or "acknowledged"

    began = time.monotonic()
    with ThreadPoolExecutor(600) as pool:
        answers = collections.Counter(pool.map(stop, carriers[:1200]))
    took = time.monotonic() - began
    acting = sum(not c.pay(carrier, "late")[0] for carrier in carriers[1150:1200])
    return answers["acknowledged"] < 1000, f"in {took:.0f} s: {dict(answers)}; {acting} of the last 50 then acted"


run(main)
