"""A request gets a 307 and does not follow. Another body goes straight to that location with the same key, and commits.
The first never ran, yet its retry is told `committed`. With --control the other body is redirected there too."""

from rig import CONTROL, Api, Cluster, need, run


def handle(r):
    r.reply(201, {"id": 7}) if r.path.startswith("/v2/") else r.reply(307, headers={"Location": "/v2" + r.path})


def main():
    api = Api(handle)
    with Cluster(api.url) as c:
        _, token = c.agent()

        def post(path, body):
            return c.send(token, "POST", path, "k", body)

        need(post("/orders", b"tea").status == 307, "the first was not redirected")
        if CONTROL:
            need(post("/orders", b"rum").status == 307, "the second was not redirected")
        need(post("/v2/orders", b"rum").status == 201, "the second was not served")
        got = post("/orders", b"tea")
        need(got.status in (307, 422, 424), f"the retry got {got}")
        return got.outcome == "committed", f"no tea was ordered, and its retry got {got}"


run(main)
