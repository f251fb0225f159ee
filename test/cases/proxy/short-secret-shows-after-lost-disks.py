# mark: fixed
"""A secret of 11 bytes is replaced and stays valid. Every proxy then loses its note of former secrets, and the API
quotes the secret. --control has a long one."""

import glob
import os
import secrets

from rig import CONTROL, SECRET, Api, Cluster, need, run, wait_for

FIRST = "k" + secrets.token_hex(16 if CONTROL else 5)


def main():
    with Cluster(Api(lambda r: r.reply(200, {"key": FIRST})).url, credential=f"X-Key: {FIRST}\n") as c:
        _, token = c.agent()
        need(c.send(token, "GET", "/log").status in (200, 424), "the first read failed")
        for process in c.edges + c.sinks:
            c.stop(process)
        c.save("credential", f"X-Key: {SECRET}\n")
        for note in glob.glob(c.dir + "/**/*.masked", recursive=True):
            os.remove(note)
        for process in c.sinks:
            c.start(process, wait=False)

        def is_settled():
            got = c.send(token, "GET", "/log")
            return got.status == 200 or b"end-secrets" in got.body

        wait_for(is_settled, 60, "the proxy neither serves nor says what it lacks")
        got = c.send(token, "GET", "/log")
        need(got.status, "the proxy did not answer")
        if got.status != 200:
            c.must("service", "end-secrets", "api")
            wait_for(lambda: c.send(token, "GET", "/log").status == 200, 60, "end-secrets did not end the refusal")
        return FIRST.encode() in got.body, f"the log got {got}"


run(main)
