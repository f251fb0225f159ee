"""--job-never must end the permit that a plain write has left open, also if its path is long. --control's is short."""

from rig import CONTROL, Api, Cluster, need, run

JOBS = ["--job-url", "/tasks/{id}", "--job-field", "status", "--job-committed", "succeeded"]


def main():
    with Cluster(Api(lambda r: r.reply(204, b"", {})).url) as c:
        c.must("service", "set", "api", *JOBS)
        root, token = c.agent()
        got = c.send(token, "POST", "/files/" + "a" * (3 if CONTROL else 300), "k1", b"{}")
        need(got.status == 204, f"the write got {got}")
        c.must("service", "set", "api", *JOBS, "--job-never", "POST /files/*")
        ended = c.revoke(root, "20s")
        return not ended, f"the write got {got}, and the revoke is {'acknowledged' if ended else 'pending after 20 s'}"


run(main)
