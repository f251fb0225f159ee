# mark: fixed
"""An edge has a certificate of its own and a dataDir of the operator's choice. To replace its API key, the operator removes
it and adds it again, unchanged. --control only runs `edge add` again."""

import json

from deployed import CONTROL, Cluster, run


def main():
    with Cluster([{"name": "tickets", "handler": "tickets", "partitions": 1}], edges=1) as c:
        c.must_run("init", c.dir + "/description.json", "--out", c.dir + "/public")  # It plays the public CA.
        with open(c.dir + "/public/edges/edge-0/keys.json") as f:
            pair = c.save("pair.pem", "".join(json.load(f)["identity"].values()))
        edits = {"tls": {"certificateFile": pair, "keyFile": pair}, "dataDir": c.dir + "/edge-data"}
        edge = c.node["edge-0"]
        with open(edge["config"]) as f:
            c.save("c/edges/edge-0/edge.json", json.dumps({**json.load(f), **edits}))
        c.stop("edge-0")
        said = "" if CONTROL else c.must_run("edge", "remove", "edge-0")
        said += c.must_run("edge", "add", "edge-0", "--host", "127.0.0.1", "--port", edge["url"].rsplit(":", 1)[1])
        with open(edge["config"]) as f:
            now = json.load(f)
        lost = [field for field in edits if now.get(field) != edits[field]]
        return bool(lost), f"edge.json lost {lost}, and the commands said {said!r}"


run(main)
