"""Two copies get 307s to different locations. The first location redirects once to itself, and then onwards.
The unchanged retry, which follows each location exactly, gets 422.

--control leaves out the redirect to itself."""

from rig import CONTROL, Api, Cluster, need, run


def main():
    def handle(r):
        if r.path == "/orders":
            return r.reply(307, b"", {"Location": f"/hop?n={len(api.seen)}"})
        if r.path.startswith("/hop"):
            return r.reply(307, b"", {"Location": r.path if len(api.seen) == 3 and not CONTROL else "/end" + r.path})
        r.reply(201, {"id": 1})

    api = Api(handle)
    with Cluster(api.url, "--partitions", "1", "--shards", "1") as c:
        _, token = c.agent()

        def post(path):
            return c.send(token, "POST", path, "k", b"{}")

        def follow(answer):
            for _ in range(8):
                if answer.status == 307:
                    answer = post(answer.headers["Location"])
            return answer

        first = post("/orders")
        need(first.status == post("/orders").status == 307, "the copies were not redirected")
        need(follow(first).status == 201, "the order failed")
        got = follow(post("/orders"))
        return got.outcome != "committed", f"the order committed, and its unchanged retry got {got}"


run(main)
