# mark: fixed
"""A job of 6 s is under way when the owner begins a header's line with `secret`, as the guide asks. What the API is sent
stays the same. --control adds only a remark."""

import time

from rig import CONTROL, SECRET, Api, Cluster, need, run

ends = []


def handle(r):
    if r.command == "POST":
        ends.append(time.monotonic() + 6)
        return r.reply(202, {"id": 7})
    r.reply(200, {"status": "succeeded" if time.monotonic() > ends[0] else "running"})


def main():
    line = f"X-Shop-Code: {SECRET}"
    with Cluster(Api(handle).url, credential=line + "\n") as c:
        c.must(
            "service", "set", "api", "--job-url", "/jobs/{id}", "--job-field", "status", "--job-committed", "succeeded"
        )
        root, token = c.agent()
        got = c.send(token, "POST", "/exports", "k1", b"{}")
        need(got.status == 202, f"the write got {got}")
        c.save("credential", line + " # a remark\n" if CONTROL else f"secret {line}\n")
        ended = c.revoke(root, "26s")
        return not ended, f"the revoke is {'acknowledged' if ended else 'pending 20 s after the job ended'}"


run(main)
