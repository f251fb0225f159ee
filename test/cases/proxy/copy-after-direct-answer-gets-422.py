"""One copy of a request gets a 307. A second copy is served at the first URL. The first then follows, and gets 422.

--control redirects the second copy too, which follows and takes the key."""

from rig import CONTROL, Api, Cluster, need, run


def main():
    def handle(r):
        if r.path == "/orders" and (CONTROL or len(api.seen) == 1):
            return r.reply(307, b"", {"Location": f"/slot?n={len(api.seen)}"})
        r.reply(201, {"id": 1})

    api = Api(handle)
    with Cluster(api.url, "--partitions", "1", "--shards", "1") as c:
        _, token = c.agent()

        def post(path):
            return c.send(token, "POST", path, "k", b"{}")

        def follow(answer):
            for _ in range(5):
                if answer.status == 307:
                    answer = post(answer.headers["Location"])
            return answer

        first = post("/orders")
        need(first.status == 307, f"the first copy got {first}")
        need(follow(post("/orders")).status == 201, "the order failed")
        got = follow(first)
        return got.outcome != "committed", f"the order committed, and the first copy's follower got {got}"


run(main)
