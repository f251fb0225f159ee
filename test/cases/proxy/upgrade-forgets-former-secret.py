"""An earlier release masks a key that was rotated under it. After the upgrade, an answer shows that key.

It needs $ROOTFENCE_OLD. --control rotates the key after the upgrade."""

from rig import *

NEW = "the-next-credential-4567"


def main():
    api = Api(lambda r: r.reply(200, {"first": api.seen[0][2]["Authorization"]} if r.path == "/history" else {}))
    new, os.environ["ROOTFENCE"] = os.environ["ROOTFENCE"], os.environ["ROOTFENCE_OLD"]
    with Cluster(api.url) as c:
        _, token = c.agent()

        def get(path):
            return wait_for(lambda: (a := c.send(token, "GET", path)).status == 200 and a, 60, f"{path} is not served")

        def rotate():
            c.save("credential", f"Authorization: Bearer {NEW}\n")
            wait_for(lambda: get("/ping") and NEW in api.seen[-1][2]["Authorization"], 20, "the new key is not sent")
            need(SECRET.encode() not in get("/history").body, "the former key is not masked at first")

        get("/ping")
        if not CONTROL:
            rotate()
        for node in c.sinks:
            c.stop(node)
            node["argv"][0] = new
            c.start(node)
        if CONTROL:
            get("/ping")
            rotate()
        got = get("/history")
        return SECRET.encode() in got.body, f"the agent got {got}: {got.body[:90]}"


run(main)
