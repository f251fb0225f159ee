# mark: fixed
"""A client sends its key in a header and repeats it in its form, and that key is now a carrier's token. With --observed
the token is only in a compressed form, at an observed service, and after the revoke. --control leaves the token out of
the body or, with --observed, does not compress it."""

import gzip
import sys

from rig import CONTROL, Api, Cluster, need, run


def main():
    api = Api(lambda r: r.reply(201, {}))
    with Cluster(api.url) as c:
        root, token = c.agent()
        form = f"item=tea&api_key={token}".encode()
        if "--observed" in sys.argv:
            c.must("service", "observe", "api", "on")
            c.cli("revoke", root, "--reason", "a test", "--yes")
            body, headers = (form, {}) if CONTROL else (gzip.compress(form), {"Content-Encoding": "gzip"})
            got = c.send(None, "POST", "/orders", None, body, headers)
        else:
            body = form
            got = c.send(token, "POST", "/orders", "k1", b"item=tea" if CONTROL else body)
        need(got.status, "the proxy did not answer")
        arrived = any(seen[3] == body for seen in api.seen)
        return arrived, f"the request got {got}, and the API got {'the' if arrived else 'no'} token"


run(main)
