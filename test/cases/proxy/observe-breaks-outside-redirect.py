# mark: fixed
"""In observe mode, an old caller with no token downloads a file, and the API redirects it to another server.
--control calls the API directly."""

import urllib.parse

from rig import CONTROL, Api, Cluster, fetch, need, run


def main():
    files = Api(lambda r: r.reply(200, b"the invoice"))
    api = Api(lambda r: r.reply(302, b"", {"Location": files.url + "/invoice.pdf"}))
    with Cluster(api.url) as c:
        c.must("service", "observe", "api", "on")
        base = api.url if CONTROL else c.sinks[0]["proxyUrl"]
        first = fetch(base, "GET", "/invoices/7", None, {"Authorization": "Bearer the-old-callers-key"})
        need(first.status == 302, f"the read got {first}")
        url = urllib.parse.urljoin(base, first.headers["Location"])
        got = fetch(url, "GET", urllib.parse.urlparse(url).path)
        return got.body != b"the invoice", f"the caller was sent to {first.headers['Location']}, and got {got}"


run(main)
