"""An order follows a 307 and commits. Its root is revoked and leaves for the archive. The unchanged retry gets 422 KEY_REUSED.

--control keeps the root on the nodes."""

from rig import *


def main():
    api = Api(lambda r: r.reply(307, b"", {"Location": "/slot"}) if r.path == "/orders" else r.reply(201, {"id": 1}))
    with Cluster(api.url, "--archive", "$DIR/archive", "--archive-after", "1h" if CONTROL else "100ms") as c:
        root, token = c.agent()

        def order(node):
            got = c.send(token, "POST", "/orders", "k", b"{}", node=node)
            return c.send(token, "POST", got.headers["Location"], "k", b"{}", node=node) if got.status == 307 else got

        need(order(0).status == 201 and c.revoke(root), "the order or the revoke failed")
        time.sleep(6)
        got = wait_for(lambda: (a := order(1)).reason != "UNAVAILABLE" and a, 10, "no definite answer")
        return got.outcome != "committed", f"the unchanged retry got {got}"


run(main)
