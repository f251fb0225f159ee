# mark: fixed
"""A revoke that waits at an edge gets OUTCOME_UNKNOWN when a restarted node is handed its leaderships back.

Every node that has one of the calls keeps running, and the same revokes at those nodes succeed.
With --control, the stopped node is not started again, so there is no handover.
"""

import concurrent.futures
import http.client
import json
import signal
import time
import urllib.parse

import rig

ROOTS = [f"run-{n}" for n in range(16)]


def revoke(cluster, url, root):
    conn = http.client.HTTPConnection(urllib.parse.urlparse(url).netloc, timeout=60)
    body = json.dumps({"roots": [{"root": root, "epoch": 1}], "reason": "leak", "waitMs": 40000})
    headers = {"Content-Type": "application/json", "Authorization": "Bearer " + cluster.key}
    conn.request("POST", "/rootfence.v1.Authority/Revoke", body, headers)
    got = conn.getresponse()
    return got.headers.get("Rootfence-Reason"), json.load(got).get("message")


def main(folder):
    cluster = rig.Cluster(f"{folder}/fence", "--services", "billing")
    urls = {n["name"]: n["url"] for n in cluster.nodes}
    carriers = [cluster.spawn(cluster.root(root, ["billing"]), ["billing"]) for root in ROOTS]
    permits = [cluster.admit("billing", carrier, "refund-1")[1]["permit"] for carrier in carriers]
    cluster.stop("authority-0", sig=signal.SIGTERM)
    time.sleep(3)
    with concurrent.futures.ThreadPoolExecutor(2 * len(ROOTS)) as pool:
        at_edge = [pool.submit(revoke, cluster, cluster.info["edges"][0]["url"], root) for root in ROOTS]
        at_node = [pool.submit(revoke, cluster, urls["authority-1"], root) for root in ROOTS]
        time.sleep(1)
        if not rig.CONTROL:
            cluster.start("authority-0")
            rig.wait_for(lambda: cluster.is_ready(urls["authority-0"]), 20, "authority-0 is not ready")
        time.sleep(8)
        for permit in permits:
            cluster.settle("billing", permit, "committed")
    lost = [f.result()[1] for f in at_edge if f.result()[0] == "OUTCOME_UNKNOWN"]
    direct = sum(f.result()[0] is None for f in at_node)
    return (
        lost,
        f"{len(lost)} of 16 revokes at the edge got OUTCOME_UNKNOWN {lost[:1]}; {direct} of 16 at a node succeeded",
    )


rig.run(main)
