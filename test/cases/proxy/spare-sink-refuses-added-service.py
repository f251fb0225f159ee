# mark: fixed
"""A shared sink holds no replica when a shared service is added. --control restarts it afterwards."""

import json

from rig import CONTROL, Api, Cluster, fetch, run, wait_for


def main():
    with Cluster(Api(lambda r: r.reply(200)).url) as c:
        c.must("node", "add", "spare", "--like", c.sinks[0]["name"])
        with open(c.file) as f:
            spare = next(n for n in json.load(f)["nodes"] if n["name"] == "spare")
        spare["argv"] = [c.program, "serve", "--config", spare["config"]]
        c.start(spare)
        add = ("service", "add", "notes", "--shared", "--handler", "generic")
        wait_for(lambda: c.cli(*add).returncode == 0, 60, "the service was not added")
        if CONTROL:
            c.stop(spare)
            c.start(spare)
        parent = c.must("root", "create", "run", "--service", "notes")
        effect = json.dumps({"token": c.must("spawn", "agent", "--service", "notes", "--token", parent), "key": "k"})

        def commit(node):
            headers = {"Content-Type": "application/json", "Rootfence-Service": "notes"}
            return fetch(node["url"], "POST", "/rootfence.v1.Sink/Commit", effect, headers)

        wait_for(lambda: commit(c.sinks[0]).status == 200, 30, "a sink with a replica commits nothing")
        wait_for(lambda: commit(spare).status == 200, 5)
        got = commit(spare)
        return got.status != 200, f"a commit at the spare sink got {got}"


run(main)
