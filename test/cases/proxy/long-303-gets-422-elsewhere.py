# mark: fixed
"""A write gets a 303 with a page of 100 KB, and a balancer sends the client's next request, with the same key, to another
proxy. --control has a short page."""

from rig import CONTROL, Api, Cluster, need, run


def handle(r):
    if r.command == "POST":
        return r.reply(303, b"moved. " * (1 if CONTROL else 15_000), {"Location": "/orders/7"})
    r.reply(200, {"id": 7})


def main():
    with Cluster(Api(handle).url) as c:
        _, token = c.agent()
        first = c.send(token, "POST", "/orders", "k1", b"{}")
        need(first.status == 303, f"the write got {first}")
        got = c.send(token, "GET", first.headers["Location"], "k1", node=3)
        return got.status == 422, f"the write got {first}, and the read of its location {got}"


run(main)
