# mark: fixed
"""The manual's nginx configuration sends a proxied call to a second edge when the first one dies under it.

The configuration is read from docs/edges.md. Only its addresses and its TLS lines are changed.
With --control no edge is killed.
"""

import os
import signal
import threading

import rig


def case():
    api = rig.Upstream()
    with rig.Cluster("--edges", "2", "--protect", "crm=" + api.url) as cluster:
        url = rig.start_nginx(cluster)
        headers = {"Host": "crm.localhost", "Rootfence-Token": cluster.carrier("run", ["crm"])["token"]}
        for edge in cluster.edges:
            rig.wait_for(lambda e=edge: rig.request(e["url"], "GET", "/warm", None, headers)[0] == 200, 20, "no proxy")

        def writes():
            return [key for method, _, key in api.seen if method == "DELETE"]

        def kill():
            rig.wait_for(writes, 10, "the call did not arrive")
            os.kill(cluster.edges[1]["pid"], signal.SIGKILL)

        api.delay = 1
        if not rig.CONTROL:
            threading.Thread(target=kill, daemon=True).start()
        status, _, _ = rig.request(url, "DELETE", "/queue/oldest", None, headers)
        if not writes() or len(writes()) == 1 and status == 200 and not rig.CONTROL:
            raise rig.CannotTell(f"the kill missed the call, which got {status}")
        return len(writes()) > 1, (
            f"the agent sent one DELETE and got {status}; the API carried it out {len(writes())} times, "
            f"under {len(set(writes()))} upstream keys"
        )


rig.main(case)
