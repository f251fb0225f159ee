# mark: fixed
"""All nodes are down for over 5 s. A JSON caller goes on committing through an edge, and keeps its connection unless an
answer says `Connection: close`. With --control the nodes stay up."""

import collections
import http.client
import json
import os
import signal
import time

import rig


def case():
    with rig.Cluster("--services", "tickets") as cluster:
        body = json.dumps({"token": cluster.carrier("run", ["tickets"])["token"], "key": "k", "payload": "eA=="})
        headers = {"Content-Type": "application/json", "Rootfence-Service": "tickets"}
        for pid in () if rig.CONTROL else {node["pid"] for node in cluster.nodes}:
            os.kill(pid, signal.SIGKILL)
        time.sleep(7)
        line = http.client.HTTPConnection(cluster.edges[0]["url"].removeprefix("http://"), timeout=10)
        ends = collections.Counter()
        for _ in range(30):
            try:
                line.request("POST", "/rootfence.v1.Sink/Commit", body, headers)
                with line.getresponse() as got:
                    got.read()
                ends[got.headers.get("Rootfence-Reason", "OK")] += 1
            except (OSError, http.client.HTTPException):
                ends["NO_ANSWER"] += 1
                line.close()
            time.sleep(0.3)
        return ends["NO_ANSWER"] > 0, f"the commits ended as {dict(ends)}"


rig.main(case)
