# mark: by-hand
"""Callers keep their connections through the manual's HAProxy while three edges restart in turn, and the last gets none.

Within a minute every edge must have half of an even share again, and no call may fail. --control restarts no edge.
"""

import http.client
import itertools
import json
import os
import signal
import threading
import time

import rig

CALLERS = 90


def callers_of(edge):
    port = f":{int(edge['url'].rpartition(':')[2]):04X}"
    with open("/proc/net/tcp") as f:
        return sum(row[1].endswith(port) and row[3] == "01" for row in map(str.split, f))


def restart(cluster, edge):
    os.kill(edge["pid"], signal.SIGTERM)
    rig.wait_for(lambda: rig.has_ended(edge["pid"]), rig.PATIENCE, "an edge did not stop")
    time.sleep(5)
    edge["pid"] = cluster.launch(edge["argv"]).pid
    rig.wait_for(lambda: rig.request(edge["url"], "GET", "/readyz")[0] == 200, rig.PATIENCE, "an edge is not ready")
    time.sleep(4)


def case():
    with rig.Cluster("--services", "tickets", "--edges", "3") as cluster:
        url, token = rig.start_haproxy(cluster), cluster.carrier("run", ["tickets"])["token"]
        keys, failures, done = itertools.count(), [], threading.Event()

        def work():
            conn = http.client.HTTPConnection(url.removeprefix("http://"), timeout=10)
            while not done.wait(0.5):
                body = json.dumps({"token": token, "key": f"k{next(keys)}", "payload": "eA=="})
                try:
                    conn.request("POST", "/rootfence.v1.Sink/Commit", body, {"Content-Type": "application/json"})
                    if b"receipt" not in (answer := conn.getresponse().read()):
                        failures.append(answer)
                except (OSError, http.client.HTTPException) as error:
                    failures.append(error)
                    conn.close()

        def counts():
            return [callers_of(edge) for edge in cluster.edges]

        for _ in range(CALLERS):
            threading.Thread(target=work, daemon=True).start()
            time.sleep(0.01)
        rig.wait_for(lambda: sum(counts()) >= CALLERS, rig.PATIENCE, "the callers did not connect")
        for edge in [] if rig.CONTROL else cluster.edges:
            restart(cluster, edge)
        end = time.monotonic() + 60
        while min(after := counts()) < CALLERS // 6 and time.monotonic() < end:
            time.sleep(0.1)
        done.set()
        saw = f"the edges have {after} callers, and {len(failures)} calls failed: {failures[:3]}"
        return min(after) < CALLERS // 6 or bool(failures), saw


rig.main(case)
