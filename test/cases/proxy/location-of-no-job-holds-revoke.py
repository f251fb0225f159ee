# mark: open
"""A plain 201 has a Location, and no job. --status N gives another status. --control leaves the header out."""

import sys

from rig import CONTROL, Api, Cluster, need, run

STATUS = int(sys.argv[sys.argv.index("--status") + 1]) if "--status" in sys.argv else 201


def handle(r):
    r.reply(
        STATUS if r.command == "POST" else 200,
        {"id": 7},
        {} if CONTROL or r.command != "POST" else {"Location": "/orders/7"},
    )


def main():
    api = Api(handle)
    with Cluster(api.url) as c:
        c.must(
            "service", "set", "api", "--job-url", "Location", "--job-field", "status", "--job-committed", "succeeded"
        )
        root, token = c.agent()
        got = c.send(token, "POST", "/orders", "k1", b"{}")
        need(got.status == STATUS, f"the write got {got}")
        ended = c.revoke(root, "15s")
        return not ended, f"the write got {got}, and the revoke is {'acknowledged' if ended else 'pending after 15 s'}"


run(main)
