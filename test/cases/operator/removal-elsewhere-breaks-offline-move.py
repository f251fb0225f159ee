# mark: fixed
"""A node is removed with an operator's own copy of cluster.json, and an edge is then added in the cluster's directory.
Later the authority's nodes move, and `set-address --offline` is used as its help says.
--control removes the node with the directory's own cluster.json."""

import json
import shutil

from deployed import CONTROL, Cluster, run


def main():
    with Cluster([{"name": "tickets", "handler": "tickets"}], edges=0) as c:
        c.root("run", ["tickets"])
        c.must_run("node", "add", "sink-3", "--like", "sink-0", "--host", "127.0.0.4")
        for name in ("cluster.json", "ca.pem", "trust.json"):
            shutil.copy(f"{c.out}/{name}", c.dir)
        c.must_run("node", "remove", "sink-3", "--cluster", c.file if CONTROL else c.dir + "/cluster.json")
        c.must_run("edge", "add", "edge-0")
        c.reload()

        c.stop(*c.names)
        for n, name in enumerate(c.authorities):
            c.must_run("node", "set-address", name, "--host", f"127.0.1.{n + 1}", "--offline")
        c.reload()
        c.start(*c.names)
        ready = c.ready(*c.names, seconds=20)
        reason = c.revoke("run", seconds=10)[0]
        with open(c.node["sink-0"]["config"]) as f:
            moved = json.load(f).get("movedPeers", [None])[0]
        ended = [c.log(name).strip().splitlines()[-1].replace(c.dir, "") for name in c.names if not c.up(name)]
        return not ready or reason is not None, (
            f"ready: {ready}; a revoke got {reason or 'its acknowledgement'}; node.json has {moved}; "
            f"{len(ended)} nodes exited {ended[:1]}"
        )


run(main)
