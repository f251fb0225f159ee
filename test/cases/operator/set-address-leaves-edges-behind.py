# mark: fixed
"""An edge is down while `node set-address` gives every node new ports. It then starts with its current edge.json.
--control leaves the nodes where they are."""

import json

from deployed import CONTROL, Cluster, run, wait_for


def main():
    with Cluster([{"name": "tickets", "handler": "tickets"}], edges=1) as c:
        c.stop("edge-0")
        for name in () if CONTROL else c.names:
            port = str(c.description["firstPort"] + (30 if name in c.sinks else 40))
            c.stop(name)
            wait_for(lambda: c.run("node", "set-address", name, "--port", port, "--stopped")[0] == 0, 30, "not moved")
            c.reload()
            c.start(name)
            c.must_be_ready(name)
            c.healthy()
        urls = {n["node"]["name"]: n["node"]["url"] for n in c.status()["nodes"]}
        with open(c.node["edge-0"]["config"]) as f:
            stale = [name for name, url in json.load(f)["nodes"].items() if url != urls[name]]
        c.start("edge-0")
        ready = c.ready("edge-0", seconds=20)
        return (
            not ready,
            f"edge.json has old URLs for {len(stale)} nodes, and the edge is {'ready' if ready else 'not ready after 20 s'}",
        )


run(main)
