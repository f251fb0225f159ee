"""The API's 202 is too long to keep. It is an answer, so a sibling with the same key and payload must be admitted.
With --control the 202 is short."""

from rig import CONTROL, Api, Cluster, need, run


def main():
    api = Api(lambda r: r.reply(202, {"state": "x" * (1 if CONTROL else 200_000)}))
    with Cluster(api.url) as c:
        root = c.must("root", "create", "run", "--service", "api")
        first, sibling = (c.must("spawn", name, "--service", "api", "--token", root) for name in ("first", "sibling"))
        got = c.send(first, "POST", "/jobs", "k", b"{}")
        need(got.status == 202, f"the first got {got.status}")
        got = c.send(sibling, "POST", "/jobs", "k", b"{}")
        waits = b"IN_PROGRESS" in got.body
        need(waits or got.status == 202, f"the sibling got {got.status}")
        return waits, f"after the 202, the sibling got {got.status}"


run(main)
