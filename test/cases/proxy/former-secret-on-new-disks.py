"""An answer quotes the credential from before a rotation, after every node has lost its note of it.

--control leaves the notes.
"""

import contextlib
import os
import signal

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
        for node in c.sinks:
            c.stop(node, signal.SIGKILL)
            if not CONTROL:
                with contextlib.suppress(FileNotFoundError):
                    os.remove(os.path.join(os.path.dirname(c.file), node["dataDir"], "api.masked"))
        for node in c.sinks:
            c.start(node, wait=False)
        wait_for(lambda: c.send(token, "GET", "/ping").status == 200, 60, "the service does not come back")
        got = c.send(token, "GET", "/history")
        need(api.seen[-1][1] == "/history", f"the request got {got}")
        return SECRET.encode() in got.body, f"the agent got {got}: {got.body[:90]}"


run(main)
