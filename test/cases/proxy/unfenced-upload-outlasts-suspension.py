# mark: fixed
"""In observe mode, an upload without a token takes 8 s. Meanwhile its service is suspended or, with --off, the mode is
turned off. --control sends the upload with a token."""

import sys
import time

from observed import suspend, verdict
from rig import CONTROL, Api, Cluster, background, run

PART, PARTS, landed = bytes(300_000), 8, []


def handle(r):
    if len(r.body) == len(PART) * PARTS:
        landed.append(time.monotonic())
    r.reply(201)


def slowly():
    for _ in range(PARTS):
        time.sleep(1)
        yield PART


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        token = c.agent()[1] if CONTROL else None
        headers = {"Content-Length": len(PART) * PARTS, "Content-Type": "application/octet-stream"}
        upload = background(c.send, token, "PUT", "/files/1", None, slowly(), headers, node=3)
        time.sleep(2)
        state = None
        if "--off" in sys.argv and not CONTROL:
            c.must("service", "observe", "api", "off")
        else:
            state = suspend(c)
        succeeded = time.monotonic()
        upload.join()
        late = [at - succeeded for at in landed if at > succeeded]
        when = f"landed {late[0]:.1f} s" if late else "did not land"
        said = f"the upload got {upload.result}, and {when} after the command had ended"
        return verdict(c, state or suspend(c), said, bool(late))


run(main)
