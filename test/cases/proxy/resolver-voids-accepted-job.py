# mark: fixed
"""No fault. The API answers a write with a 202 that names no job, and queues the job. Its resolver has no row for the attempt
until the job has run, and says `failed`. --control has the API answer 200."""

from rig import CONTROL, Api, Cluster, need, run


def handle(r):
    if r.path == "/resolve":
        return r.reply(200, {"outcome": "failed"})
    r.reply(200 if CONTROL else 202, {"status": "queued"})


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        c.must("service", "set", "api", "--job-url", "/jobs/{id}", "--job-field", "status", "--job-committed", "done")
        root, token = c.agent()
        need(c.send(token, "POST", "/exports", "k1", b"{}").status in (200, 202), "the job did not start")
        ended = c.revoke(root, "12s")
        need(any(seen[1] == "/resolve" for seen in api.seen), "the resolver was not asked")
        return ended, "the job is queued, and the revoke is " + (
            f"acknowledged: {c.verdict(root)}" if ended else "pending"
        )


run(main)
