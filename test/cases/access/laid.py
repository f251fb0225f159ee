"""A rig for the cases about isolated services."""

import json
import os

from rig import CONTROL, Cluster

from ports import claim_ports


class Laid(Cluster):
    """A cluster from `init`, with its edges running. `vault` sets `isolated`, and `crm` has a count of `nodes`."""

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
            self.ready(*self.nodes, *self.edges.values())
        except BaseException:
            self.__exit__()
            raise
        return self
