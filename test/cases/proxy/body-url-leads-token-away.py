"""A client with its token as a default header follows a "next" link in the body. --control has the link in a Link header."""

import json
import re

from rig import CONTROL, Api, Cluster, fetch, need, run


def main():
    def handle(r):
        link = api.url + "/items?page=2"
        r.reply(
            200,
            {} if CONTROL else {"next": link},
            {"Content-Type": "application/json", **({"Link": f'<{link}>; rel="next"'} if CONTROL else {})},
        )

    api = Api(handle)
    with Cluster(api.url) as c:
        _, token = c.agent()
        first = c.send(token, "GET", "/items")
        need(first.status == 200, f"the first page got {first}")
        link = re.search("<(.*)>", first.headers["Link"])[1] if CONTROL else json.loads(first.body)["next"]
        origin, path = re.match("(http://[^/]*)?(.*)", link).groups()
        fetch(origin or c.sinks[0]["proxyUrl"], "GET", path, headers={"Rootfence-Token": token})
        need(len(api.seen) == 2, "the second page was not asked for")
        leaked = api.seen[1][2]["Rootfence-Token"] == token
        return leaked, f"the link was {link}, and the API got the token: {leaked}"


run(main)
