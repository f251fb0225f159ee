# mark: fixed
"""An edge serves one API at https://api.example.com, which is also the publicUrl in its edge.json. An agent deletes an
order there. --control has the publicUrl https://fence.example.com. The names are only ever Host headers."""

import json

from rig import CONTROL, Api, Cluster, need, run


def main():
    api = Api(lambda r: r.reply(200, {}))
    with Cluster(api.url) as c:
        edge = c.edges[0]
        with open(edge["config"]) as f:
            config = json.load(f)
        with open(edge["config"], "w") as f:
            json.dump({**config, "publicUrl": f"https://{'fence' if CONTROL else 'api'}.example.com"}, f)
        c.stop(edge)
        c.start(edge)
        _, token = c.agent()
        got = c.send(token, "DELETE", "/orders/7", "k", headers={"Host": "api.example.com"}, node=3)
        need(got.status, "the edge did not answer")
        return not api.seen and got.status == 404, (
            f"the DELETE got {got} {got.body[:160]}, the API saw {len(api.seen)} requests, "
            f"and `edge status` exited {c.cli('edge', 'status').returncode}"
        )


run(main)
