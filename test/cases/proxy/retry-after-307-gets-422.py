"""Once a client has followed a 307 or 308, an unchanged retry of its request gets 422, and never its first answer.

FastAPI and Go's ServeMux redirect so for a missing slash. --control sends the request to the right path at once."""

from rig import *


def main():
    orders = []

    def handle(r):
        if r.path == "/orders":
            return r.reply(307, b"", {"Location": "/orders/"})
        orders.append(r.body)
        r.reply(201, {"id": len(orders)})

    api = Api(handle)
    with Cluster(api.url) as c:
        _, token = c.agent()

        def order():  # As fetch, curl -L and requests do, it follows with the same method, headers and body.
            got = c.send(token, "POST", "/orders/" if CONTROL else "/orders", "k", b"{}")
            return c.send(token, "POST", got.headers["Location"], "k", b"{}") if got.status == 307 else got

        first, retry = order(), order()
        need(first.status == 201, f"the first order got {first}")
        return (
            retry.body != first.body,
            f"the order got {first}, and its unchanged retry {retry}; the API has {len(orders)} order",
        )


run(main)
