"""Four sink nodes share a proxied service of one partition. Each has its listener, but the one with no replica answers 503 for good.

--control has three sink nodes. With $OLD the cluster begins on that release, and is upgraded node by node.
"""

import http.server
import os
import threading

from site_lab import Site, main, until


class Api(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def scene(control):
    api = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Api)
    threading.Thread(target=api.serve_forever, daemon=True).start()
    service = {"name": "api", "handler": "http", "upstream": f"http://127.0.0.1:{api.server_port}", "partitions": 1}
    site = Site([service], program=os.environ.get("OLD"), sinkNodes=3 if control else 4)
    service["credentialFile"] = os.path.join(site.dir, "credential")
    with open(service["credentialFile"], "w") as f:
        f.write("Authorization: Bearer only-the-proxy-knows-0123\n")
    with site as s:
        root = s.must("root", "create", "run", "--service", "api").split()[-1]
        token = {"Rootfence-Token": s.must("spawn", "a", "--service", "api", "--token", root).split()[-1]}
        proxies = [n for n in s.info["nodes"] if n.get("proxyUrl")]

        def refusing():
            return [n for n in proxies if not until(lambda: s.http(n["proxyUrl"], "/", None, token)[0] == 200, 10)]

        if os.environ.get("OLD"):
            s.say("before the upgrade,", len(refusing()), "of", len(proxies), "proxies refuse")
            s.program = s.tool = os.environ["ROOTFENCE"]
            for name in s.names():
                s.restart(name)
        s.healthy()
        bad = refusing()
        for n in bad:
            s.say(
                n["name"],
                "has /readyz",
                s.http(n["url"], "/readyz")[0],
                "and says",
                s.http(n["proxyUrl"], "/", None, token)[2],
            )
        return bool(bad), f"status is healthy, and {len(bad)} of {len(proxies)} proxies refuse every request"


main(scene)
