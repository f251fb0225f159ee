# mark: open
"""A secret of 11 bytes is replaced by another short one, and stays valid. Every proxy then loses its note of former
secrets, and the API quotes the first secret. --control replaces it by a long one."""

import glob
import os
import secrets

from rig import CONTROL, SECRET, Api, Cluster, need, run, wait_for

FIRST, SECOND = "k" + secrets.token_hex(5), SECRET if CONTROL else "q" + secrets.token_hex(5)


def main():
    with Cluster(Api(lambda r: r.reply(200, {"key": FIRST})).url, credential=f"X-Key: {FIRST}\n") as c:
        _, token = c.agent()
        need(c.send(token, "GET", "/log").status in (200, 424), "the first read failed")
        for process in c.edges + c.sinks:
            c.stop(process)
        c.save("credential", f"X-Key: {SECOND}\n")
        for note in glob.glob(c.dir + "/**/*.masked", recursive=True):
            os.remove(note)
        for process in c.sinks:
            c.start(process, wait=False)
        wait_for(lambda: c.send(token, "GET", "/log").status == 200, 40)
        got = c.send(token, "GET", "/log")
        need(got.status, "the proxy did not answer")
        return FIRST.encode() in got.body, f"the log got {got}"


run(main)
