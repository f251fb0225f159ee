"""An answer that quotes the request shows the key that is in the upstream's path. --control has that key in a header."""

from rig import CONTROL, SECRET, Api, Cluster, need, run


def main():
    api = Api(lambda r: r.reply(404, {"path": r.path, "authorization": r.headers["Authorization"]}))
    where = (api.url, {}) if CONTROL else (f"{api.url}/bot{SECRET}", {"credential": None})
    with Cluster(where[0], **where[1]) as c:
        got = c.send(c.agent()[1], "GET", "/missing")
        need(api.seen, f"the request got {got}")
        return SECRET.encode() in got.body, f"the agent got {got}: {got.body[:90]}"


run(main)
