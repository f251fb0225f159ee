"""Two copies of a request get 307s to different locations. The client follows the first, and its unchanged retry gets 422.

--control sends one copy."""

from rig import *


def main():
    def handle(r):
        if r.path == "/orders":
            return r.reply(307, b"", {"Location": f"/slot?n={len(api.seen)}"})
        r.reply(201, {"id": 1})

    api = Api(handle)
    with Cluster(api.url) as c:
        _, token = c.agent()

        def post(path):
            got = wait_for(lambda: (a := c.send(token, "POST", path, "k", b"{}")).status in (201, 307, 422) and a, 20)
            need(got, f"{path} got no definite answer")
            return got

        location = post("/orders").headers["Location"]
        if not CONTROL:
            post("/orders")
        need(post(location).status == 201, "the order failed")
        got = post(post("/orders").headers["Location"])
        return got.outcome != "committed", f"the order committed, and its unchanged retry got {got}"


run(main)
