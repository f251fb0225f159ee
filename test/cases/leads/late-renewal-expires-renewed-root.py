# mark: by-hand
"""One Go client with two edges renews a root for its usual 5 s, and then for an hour. It renews another for its usual
hour, and then for 5 s. All calls succeed. The link to its edge has a delay of 3 s meanwhile. With --control it has none.
"""

import time

import edgerig as rig
from slowlink import SlowLink


def case():
    with rig.Cluster("--edges", "2", "--services", "tickets") as cluster:
        links = {edge["name"]: SlowLink(edge["url"]) for edge in cluster.edges}

        def renew_twice(root, usual_ms, last_ms):
            operator = rig.Operator(cluster, [link.url for link in links.values()])
            grant = operator.must("CreateRoot", {"root": root, "services": ["tickets"], "ttlMs": usual_ms})
            spec = {"name": "worker", "kind": "task", "services": ["tickets"]}
            [worker] = cluster.must("Authority/Spawn", {"token": grant["token"], "carriers": [spec]})["carriers"]
            link = links[operator.must("GetMap", {})["edge"]]
            link.delay = 0 if rig.CONTROL else 3
            operator.must("Renew", {"root": root, "epoch": 1})
            operator.must("Renew", {"root": root, "epoch": 1, "ttlMs": last_ms})
            link.delay = 0
            time.sleep(12)
            effect = {"token": worker["token"], "key": "k", "payload": "eA=="}
            reason, _ = cluster.once(cluster.edges[0]["url"], "Sink/Commit", effect, Rootfence_Service="tickets")
            if reason not in (None, "REVOKED"):
                raise rig.CannotTell(f"the effect got {reason}")
            return reason or "a receipt"

        longer, shorter = renew_twice("longer", 5000, 3600000), renew_twice("shorter", 3600000, 5000)
        return (longer, shorter) != ("a receipt", "REVOKED"), (
            f"12 s after a last renewal for an hour, an effect got {longer}; 12 s after one for 5 s, it got {shorter}"
        )


rig.main(case)
