# mark: fixed
"""No fault. A keyed read takes 10 s at a service with --reads-have-no-effects. Its agent gives up after 3 s, and its root is
suspended and resumed. The agent retries once the API has answered. --control leaves the suspension out."""

import time

from rig import CONTROL, Api, Cluster, need, run, wait_for

answered = []


def handle(r):
    time.sleep(10)
    r.reply(200, {"report": 1})
    answered.append(r.path)


def main():
    api = Api(handle)
    with Cluster(api.url, "--reads-have-no-effects", "api") as c:
        root, token = c.agent()
        c.send(token, "GET", "/report", "k1", timeout=3)
        need(api.seen, "the API got no read")
        if not CONTROL:
            c.must("suspend", root, "--reason", "a test")
            c.must("resume", root)
        wait_for(lambda: answered, 12)
        time.sleep(1)
        got = [c.send(token, "GET", "/report", "k1", node=door) for door in (0, 1, 3)]
        need(all(a.status in (200, 424) for a in got), f"the retries got {got}")
        return any(a.status == 424 for a in got), f"the retries got {got}"


run(main)
