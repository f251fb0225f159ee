# mark: fixed
"""A retry has its key twice, on one line, as fetch() and some intermediaries join repeated headers."""

from rig import CONTROL, Api, Cluster, need, run


def main():
    api = Api(lambda r: r.reply(201, b"made"))
    with Cluster(api.url) as c:
        _, token = c.agent()
        need(c.send(token, "POST", "/orders", "k1", b"x").status == 201, "the first order failed")
        again = c.send(token, "POST", "/orders", "k1" if CONTROL else "k1, k1", b"x")
        return len(api.seen) > 1, f"the retry got {again}, and the API made {len(api.seen)} order(s)"


run(main)
