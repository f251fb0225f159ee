"""An answer quotes the credential from before a rotation, at a node that has restarted since. --control does not restart it."""

from rig import CONTROL, SECRET, Api, Cluster, need, run, wait_for

NEW = "the-next-credential-4567"


def main():
    api = Api(lambda r: r.reply(200, {"first": api.seen[0][2]["Authorization"]} if r.path == "/history" else {}))
    with Cluster(api.url) as c:
        _, token = c.agent()
        c.send(token, "GET", "/ping")
        c.save("credential", f"Authorization: Bearer {NEW}\n")
        wait_for(
            lambda: c.send(token, "GET", "/ping") and NEW in api.seen[-1][2]["Authorization"],
            20,
            "the new credential is not sent",
        )
        if not CONTROL:
            c.stop(c.sinks[0])
            c.start(c.sinks[0])
        got = c.send(token, "GET", "/history")
        need(api.seen[-1][1] == "/history", f"the request got {got}")
        return SECRET.encode() in got.body, f"the agent got {got}: {got.body[:90]}"


run(main)
