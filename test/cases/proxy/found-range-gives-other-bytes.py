# mark: fixed
"""A read of ten bytes loses its answer. The resolver gives that answer as the API wrote it, as the one in examples/http
does, and the agent sends its key again. --secret asks for the bytes before a quoted key. --control loses nothing."""

import re
import sys

from rig import CONTROL, SECRET, Api, Cluster, need, run, wait_for

TEXT = "".join(f"{n:04} " for n in range(400)) + SECRET + " the end" * 100
found, widths = {}, []


def handle(r):
    if r.path == "/resolve":
        return r.reply(200, found.setdefault(r.headers["Rootfence-Resolve"], {"outcome": "failed"}))
    first, last = map(int, re.findall(r"\d+", r.headers["Range"]))
    part = TEXT[first : last + 1]
    widths.append(len(part))
    found[r.headers["Rootfence-Attempt"]] = {"outcome": "committed", "status": 206, "body": part, "finished": True}
    r.close_connection = r.path == "/files/log" and not CONTROL
    if not r.close_connection:
        r.reply(206, part.encode(), {"Content-Range": f"bytes {first}-{last}/{len(TEXT)}"})


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        _, token = c.agent()
        first = 1000
        if "--secret" in sys.argv:
            c.send(token, "GET", "/files/other", headers={"Range": "bytes=1000-1009"})
            first = TEXT.index(SECRET) + len(SECRET) - 11 - (widths[0] - 10) // 2

        def read():
            got = c.send(token, "GET", "/files/log", "k1", headers={"Range": f"bytes={first}-{first + 9}"})
            return got.status not in (409, 504) and got

        got = wait_for(read, 30, "the resolver did not settle the read")
        if got.status == 424:
            return False, "the answer was withheld"
        need(got.status == 206, f"the read got {got}")
        saw = f"a read of 10 bytes got {got} with {len(got.body)} bytes: {got.body[:15]}…{got.body[-30:]}"
        return got.body.decode() != TEXT[first : first + 10], saw


run(main)
