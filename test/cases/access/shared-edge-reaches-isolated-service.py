# mark: open
"""A shared edge has no hold on an isolated service.

Its key admits and settles at a service that `nodes` has isolated, and it passes on the token of a root that reaches a
service with `"isolated": true`. --control sets `isolated` for both, and asks that service's own edge for the token.
"""

import json
import os
import re

import fence
from rig import CONTROL, Cluster, main, need, until

from ports import claim_ports


class Laid(Cluster):
    def __enter__(self):
        self.log = open(os.path.join(self.dir, "log"), "w")
        try:
            services = [
                {"name": "tickets", "handler": "tickets"},
                {"name": "crm", "external": True, "nodes": 3, **({"isolated": True} if CONTROL else {})},
                {"name": "vault", "external": True, "isolated": True},
            ]
            machines = [{"host": "127.0.0.1", "cores": 3}]
            plan = {"version": 1, "dataDir": "data", "machines": machines, "firstPort": claim_ports(), "shards": 1}
            self.ok("init", self.write("description.json", json.dumps({**plan, "services": services})), "--out", "c")
            with open(self.file) as f:
                self.info = json.load(f)
            self.nodes = self.info["nodes"]
            for name in {node["name"] for node in self.nodes}:
                config = os.path.join(self.dir, "c", "nodes", name, "node.json")
                self.ok("bootstrap", "--config", config)
                self.launch([self.program, "serve", "--config", config])
            self.edges = {edge["name"]: edge for edge in self.info["edges"]}
            for name in self.edges:
                self.launch([self.program, "edge", "--config", os.path.join(self.dir, "c", "edges", name, "edge.json")])
            self.ready(*self.nodes, *self.edges.values(), seconds=40)
        except BaseException:
            self.__exit__()
            raise
        return self


def scene():
    with Laid() as c:
        with open(os.path.join(c.dir, "c", "edges", "edge-0", "keys.json")) as f:
            key = re.search("rfk_[0-9a-f]{64}", f.read())[0]
        need(until(lambda: c.api("Cluster/GetCaller", {}, key, c.of("crm")[0])[0] is None, 10), "the key is unknown")
        permit = c.open_permit(c.agent("run", ("crm",)), "order-1")
        settled = c.api("Sink/Settle", {"permit": permit, "outcome": "committed"}, key, c.of("crm")[0])[0]
        c.root("secret-run", ["vault"])
        need(c.revoke("secret-run").reason is None, "the revoke failed")
        edge = c.edges["vault-edge-0" if CONTROL else "edge-0"]
        passed = c.api("Authority/Reauthorize", {"root": "secret-run", "afterEpoch": 1}, node=edge)[0]
        need(not {settled, passed} & fence.RETRYABLE, f"the answers were {settled} and {passed}")
    seen = passed is None and not CONTROL
    return settled is None or seen, (
        f"Settle with the shared edge's key gets {settled or 'a receipt'}; the shared edge saw the root's token: {seen}"
    )


main(scene)
