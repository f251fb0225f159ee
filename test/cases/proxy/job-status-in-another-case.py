"""The job says "Succeeded", and "succeeded" was set. Either the revoke ends, or a command shows what the job says.
--control has the job say "succeeded"."""

from rig import CONTROL, Api, Cluster, need, run

SAID = "succeeded" if CONTROL else "Succeeded"


def main():
    api = Api(
        lambda r: (
            r.reply(202, {"id": 7, "status": "queued"})
            if r.command == "POST"
            else r.reply(200, {"id": 7, "status": SAID})
        )
    )
    with Cluster(api.url) as c:
        c.must(
            "service", "set", "api", "--job-url", "/jobs/{id}", "--job-field", "status", "--job-committed", "succeeded"
        )
        root, token = c.agent()
        got = c.send(token, "POST", "/jobs", "k1", b"{}")
        need(got.status == 202, f"the write got {got}")
        ended = c.revoke(root, "15s")
        need(len(api.seen) > 1, "the job was never polled")
        shown = any(SAID in c.cli(*command).said for command in (["permit", "list"], ["revocation", root], ["status"]))
        return (
            not ended and not shown,
            f"the revoke is {'acknowledged' if ended else 'pending after 15 s'}; a command shows the status: {shown}",
        )


run(main)
