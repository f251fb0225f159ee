# mark: fixed
"""No fault. A keyed read takes 68 s at a service with --reads-have-no-effects. Its agent's client times out after 2 s, and
retries with the same key each second, as IN_PROGRESS says. --control has the first request wait for its answer."""

import time

from rig import CONTROL, Api, Cluster, need, run


def handle(r):
    time.sleep(68)
    r.reply(200, {"report": 1})


def main():
    with Cluster(Api(handle).url, "--reads-have-no-effects", "api") as c:
        _, token = c.agent()
        began = time.monotonic()
        got = c.send(token, "GET", "/report", "k1", timeout=90 if CONTROL else 2)
        while got.status in (0, 409) and time.monotonic() - began < 150:
            time.sleep(1)
            got = c.send(token, "GET", "/report", "k1", timeout=90)
        need(got.status in (200, 424), f"the read got {got}")
        return got.status == 424, f"the read got {got} after {time.monotonic() - began:.0f} s"


run(main)
