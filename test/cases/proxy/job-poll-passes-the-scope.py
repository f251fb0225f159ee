# mark: fixed
"""The API redirects a write to the path in its `next` parameter, and names its jobs in Location. The agent's scope and the
service's --allow have only POST /comments. The agent names a path outside both. --control follows no jobs."""

import time
import urllib.parse

from rig import CONTROL, SECRET, Api, Cluster, need, run

TARGET = "/admin/users/7?_method=DELETE&sudo=root"


def handle(r):
    if r.command != "POST":
        return r.reply(200, {})
    r.reply(303, b"", {"Location": urllib.parse.parse_qs(r.body.decode())["next"][0]})


def main():
    api = Api(handle)
    with Cluster(api.url) as c:
        jobs = [] if CONTROL else ["--job-url", "Location", "--job-field", "status", "--job-committed", "succeeded"]
        c.must("service", "set", "api", "--allow", "POST /comments", *jobs)
        _, token = c.agent("POST /comments")
        need(c.send(token, "GET", TARGET).status == 403, "the agent may call that path itself")
        got = c.send(token, "POST", "/comments", "k1", urllib.parse.urlencode({"next": TARGET}))
        need(got.status == 303, f"the write got {got}")
        time.sleep(12)
        sent = sum(seen[1] == TARGET and seen[2]["Authorization"] == "Bearer " + SECRET for seen in api.seen)
        return sent > 0, f"the API got GET {TARGET} with the credential {sent} times in 12 s"


run(main)
