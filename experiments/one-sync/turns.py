"""Times commits and certificates on a cluster whose nodes change their design every 200 ms (turns.patch).

A disk that others use drifts more from one run to the next than the designs differ, so they take turns within a run.

ROOTFENCE=PROGRAM python3 experiments/one-sync/turns.py SECONDS

"""

import collections
import http.client
import itertools
import json
import pathlib
import sys
import time
import urllib.parse

sys.path.insert(0, str(pathlib.Path(__file__).parents[2] / "test/cases/disks"))
import nodes

DESIGNS = [
    "mark",
    "mark, runner writes",
    "AIO",
    "AIO, runner writes",
    "in turn, runner writes",
    "goroutine, runner writes",
]
TURN = 0.2


def turn() -> int:
    return int(time.time() / TURN)


def used_cpu(c: nodes.Cluster) -> float:
    return sum(time.clock_gettime(~c.procs[name].pid << 3 | 2) for name in c.names)


def caller(c: nodes.Cluster, group: str):
    groups = json.JSONDecoder().raw_decode(c.run("status", "--json")[1])[0]["groups"]
    leader = next(g["leader"] for g in groups if g["name"] == group)
    line = http.client.HTTPConnection(urllib.parse.urlparse(c.node[leader]["url"]).netloc)

    def call(method: str, body: dict) -> dict:
        headers = {"Content-Type": "application/json"}
        if "token" not in body:
            headers["Authorization"] = "Bearer " + c.info["operatorKey"]
        line.request("POST", "/rootfence.v1." + method, json.dumps(body), headers)
        reply = line.getresponse()
        data = reply.read()
        if reply.getheader("Rootfence-Reason") == "PENDING":
            return {}
        assert reply.status == 200, data
        return json.loads(data)

    return call


with nodes.Cluster([{"name": "tickets", "handler": "tickets", "partitions": 1}], edges=0, shards=1) as c:
    token = c.carrier("steady", ["tickets"])
    c.commit(token, "first")
    time.sleep(2)
    sink, authority = caller(c, "tickets.0"), caller(c, "authority.0")
    took, cpu, calls = collections.defaultdict(list), collections.Counter(), collections.Counter()
    end = time.time() + int(sys.argv[1])
    for n in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
        began_in, before = turn(), used_cpu(c)
        root = authority("Authority/CreateRoot", {"root": f"r{n}", "services": ["tickets"]})["token"]
        spec = {"name": "worker", "kind": "job", "services": ["tickets"]}
        worker = authority("Authority/Spawn", {"token": root, "carriers": [spec]})["carriers"][0]["token"]
        sink("Sink/Commit", {"token": worker, "key": "first", "payload": "eA=="})
        times = {}
        for what, call, method, body in [
            ("commit", sink, "Sink/Commit", {"token": token, "key": f"k{n}", "payload": "eHh4" * 300}),
            ("certificate", authority, "Authority/Revoke", {"roots": [{"root": f"r{n}", "epoch": 1}], "reason": "x"}),
        ]:
            time.sleep(0.003)
            began = time.perf_counter()
            call(method, body)
            while what == "certificate" and not call("Authority/GetCertificate", body["roots"][0]).get("final"):
                pass
            times[what] = time.perf_counter() - began
        if turn() == began_in:
            design = began_in % len(DESIGNS)
            cpu[design], calls[design] = cpu[design] + used_cpu(c) - before, calls[design] + 1
            for what, seconds in times.items():
                took[design, what].append(seconds * 1000)
    print("design; rounds; a commit's median and p99, and a certificate's, in ms; the nodes' CPU for a round, in ms")
    for design, name in enumerate(DESIGNS):
        figures = [sorted(took[design, what])[int(calls[design] * q)] for what in times for q in (0.5, 0.99)]
        print(
            f"{name:26} {calls[design]:5}",
            *(f"{f:6.2f}" for f in figures),
            f"{cpu[design] / calls[design] * 1000:6.2f}",
        )
