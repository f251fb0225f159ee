# mark: fixed
"""One agent keeps hanging up on its proxied calls at an idle edge. Another root's calls, each on a connection of its
own, must not be refused for that. With --control the agent waits for its answers.
"""

import collections
import threading
import time

import rig


def case():
    api = rig.Upstream()
    api.delay = 0.1
    with rig.Cluster("--services", "tickets", "--protect", f"crm={api.url}") as cluster:
        url, done = cluster.edges[0]["url"], threading.Event()
        hasty, calm = (cluster.carrier(root, ["crm", "tickets"])["token"] for root in ("hasty", "calm"))

        def get(token, timeout):
            return rig.request(url, "GET", "/", None, {"Host": "crm.localhost", "Rootfence-Token": token}, timeout)[0]

        def hang_up():
            while not done.wait(0.01):
                get(hasty, 10 if rig.CONTROL else 0.06)

        rig.wait_for(lambda: get(calm, 10) == 200, rig.PATIENCE, "the proxy did not answer")
        for _ in range(12):
            threading.Thread(target=hang_up, daemon=True).start()
        time.sleep(1)
        got = collections.Counter()
        for i in range(20):
            body = {"token": calm, "key": f"k{i}", "payload": "eA=="}
            got[cluster.once(url, "Sink/Commit", body, Rootfence_Service="tickets")[0] or "receipt"] += 1
            got[get(calm, 10)] += 1
        done.set()
        return got[429] + got["OVERLOADED"] > 0, f"the other root got {dict(got)}"


rig.main(case)
