"""Two copies of a request get 307s to different locations. The client follows the first in another spelling,
as some libraries do, and its unchanged retry gets 422.

--control keeps the spelling."""

from rig import *


def main():
    def handle(r):
        if r.path == "/orders":
            return r.reply(307, b"", {"Location": f"/slot?n=%7E{len(api.seen)}"})
        r.reply(201, {"id": 1})

    api = Api(handle)
    with Cluster(api.url) as c:
        _, token = c.agent()

        def post(path):
            got = wait_for(lambda: (a := c.send(token, "POST", path, "k", b"{}")).status in (201, 307, 422) and a, 20)
            need(got, f"{path} got no definite answer")
            return got

        def follow(answer):
            return post(answer.headers["Location"] if CONTROL else answer.headers["Location"].replace("%7E", "~"))

        first = post("/orders")
        post("/orders")
        need(follow(first).status == 201, "the order failed")
        got = follow(post("/orders"))
        return got.outcome != "committed", f"the order committed, and its unchanged retry got {got}"


run(main)
