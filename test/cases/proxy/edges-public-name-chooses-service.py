# mark: fixed
"""An edge's publicUrl is https://api.example.com, and an observed service is named api. An operator asks the edge for its
profiles by that name. --control has the edge at https://fence.example.com. The name is only ever a Host header."""

import json

from rig import CONTROL, Api, Cluster, fetch, need, run

HOST = "fence.example.com" if CONTROL else "api.example.com"


def main():
    api = Api(lambda r: r.reply(404))
    with Cluster(api.url) as c:
        edge, key = c.edges[0], c.info["operatorKey"]
        with open(edge["config"]) as f:
            config = json.load(f)
        with open(edge["config"], "w") as f:
            json.dump({**config, "publicUrl": "https://" + HOST}, f)
        c.stop(edge)
        c.start(edge)
        ready = fetch(edge["url"], "GET", "/readyz", None, {"Host": HOST})
        c.must("service", "observe", "api", "on")
        got = fetch(edge["url"], "GET", "/debug/pprof/", None, {"Host": HOST, "Authorization": "Bearer " + key})
        need(ready.status and got.status, "the edge did not answer")
        sent = any(key in str(seen[2]) for seen in api.seen)
        return (
            sent or ready.status != 200,
            f"/readyz got {ready}, and the API got {'the' if sent else 'no'} operator's key",
        )


run(main)
