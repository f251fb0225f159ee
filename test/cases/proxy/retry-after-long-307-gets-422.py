"""A client follows a 307 of over 2 KiB at another node, and its unchanged retry gets 422, and never its first answer.

--control has a short location."""

from rig import *


def main():
    orders = []

    def handle(r):
        if r.path == "/orders":
            return r.reply(307, b"", {"Location": "/orders/?state=" + "x" * (20 if CONTROL else 3000)})
        orders.append(r.body)
        r.reply(201, {"id": len(orders)})

    api = Api(handle)
    with Cluster(api.url) as c:
        _, token = c.agent()

        # As fetch, curl -L and requests do, it follows with the same method, headers and body.
        def order(node, follows_at):
            got = c.send(token, "POST", "/orders", "k", b"{}", node=node)
            if got.status == 307:
                return c.send(token, "POST", got.headers["Location"], "k", b"{}", node=follows_at)
            return got

        first, retry = order(0, 1), order(2, 2)
        need(first.status == 201, f"the first order got {first}")
        return (
            retry.body != first.body,
            f"the order got {first}, and its unchanged retry {retry}; the API has {len(orders)} order",
        )


run(main)
