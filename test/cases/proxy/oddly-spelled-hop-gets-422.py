"""Two copies get 307s to different locations. The client follows the first with a digit percent-encoded, as no known
library does, and is redirected again. Its unchanged retry gets 422.

--control keeps the spelling."""

from rig import CONTROL, Api, Cluster, need, run


def main():
    def handle(r):
        if r.path == "/orders":
            return r.reply(307, b"", {"Location": f"/hop?n={len(api.seen)}"})
        if r.path.startswith("/hop"):
            return r.reply(307, b"", {"Location": "/end"})
        r.reply(201, {"id": 1})

    api = Api(handle)
    with Cluster(api.url, "--partitions", "1", "--shards", "1") as c:
        _, token = c.agent()

        def post(path):
            return c.send(token, "POST", path, "k", b"{}")

        def follow(answer):
            for _ in range(5):
                if answer.status == 307:
                    answer = post(answer.headers["Location"].replace("=", "=" if CONTROL else "=%3"))
            return answer

        first = post("/orders")
        need(first.status == post("/orders").status == 307, "the copies were not redirected")
        need(follow(first).status == 201, "the order failed")
        got = follow(post("/orders"))
        return got.outcome != "committed", f"the order committed, and its unchanged retry got {got}"


run(main)
