# mark: fixed
"""A key is replaced, and stays valid at an API that quotes the first key that it was sent, or with --many all.

By default the key is in a header that is not marked `secret`, and every proxy then loses its note of former secrets.
With --short it is a secret of 11 bytes, and nothing is lost. With --many it is replaced 60 times, and the proxies
only restart. With --edge only the edge starts with no note, as a new one does.
--control marks the header, uses a long secret, or replaces it three times."""

import glob
import os
import secrets
import sys

from rig import CONTROL, Api, Cluster, need, run, wait_for

SHORT, MANY = "--short" in sys.argv, "--many" in sys.argv
EDGE = "--edge" in sys.argv
DOOR = 3 if EDGE else 0
MARK = "secret " if SHORT or MANY or CONTROL else ""
quoted = []


def handle(r):
    if (key := r.headers["X-Shop-Code"]) not in quoted:
        quoted.append(key)
    r.reply(200, {"keys": quoted[: None if MANY else 1] if r.path == "/log" else []})


def new_key():
    return "k" + secrets.token_hex(5 if SHORT and not CONTROL else 16)


def main():
    first = new_key()
    with Cluster(Api(handle).url, credential=f"{MARK}X-Shop-Code: {first}\n") as c:
        _, token = c.agent()
        before = c.send(token, "GET", "/log")
        need(first.encode() not in before.body, "the key shows while it is in use")
        for _ in range((3 if CONTROL else 60) if MANY else 1):
            key = new_key()
            c.save("credential", f"{MARK}X-Shop-Code: {key}\n")
            wait_for(lambda: c.send(token, "GET", "/") and key in quoted, 20, "the new key is not sent")
        if not SHORT:
            for process in c.edges + ([] if EDGE else c.sinks):
                c.stop(process)
            for note in [] if MANY else glob.glob(c.dir + "/**/*.masked", recursive=True):
                if not EDGE or "edge-0" in note:
                    os.remove(note)
            for process in c.edges if EDGE else c.sinks:
                c.start(process, wait=False)
            wait_for(lambda: c.send(token, "GET", "/", node=DOOR).status == 200, 15)
        got = c.send(token, "GET", "/log", node=DOOR)
        need(got.status, "the proxy did not answer")
        shown = sum(key.encode() in got.body for key in quoted)
        return shown > 0, f"the log got {before} at first, and now {got} with {shown} former key(s) in plain text"


run(main)
