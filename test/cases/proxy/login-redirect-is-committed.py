"""A write that the API turns away with a 302 to its login page is certified as an effect.

--control has the API answer 403."""

from rig import CONTROL, Api, Cluster, need, run


def main():
    api = Api(lambda r: r.reply(403) if CONTROL else r.reply(302, b"", {"Location": "/login"}))
    with Cluster(api.url) as c:
        root, token = c.agent()
        got = c.send(token, "POST", "/orders", "k", b"{}")
        need(got.status in (302, 403) and c.revoke(root, "20s"), f"the write got {got}, or the revoke did not end")
        return got.outcome == "committed", f"the API did nothing, and the write is {got.outcome} ({c.verdict(root)})"


run(main)
