# mark: open
"""A replay through the proxy must get the first answer, also after the revoke. Here the root has left for the archive or,
with --large, is live and its answer had 70 KiB. --control has a small answer, and keeps the revoked root on the nodes."""

import http.server

from rig import *

LARGE = "--large" in sys.argv
calls = []


class Api(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        calls.append(self.rfile.read(int(self.headers["Content-Length"])))
        body = json.dumps({"id": len(calls), "more": "x" * 70 * 1024 * LARGE}).encode()
        self.send_response(201)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def main(folder):
    api = http.server.ThreadingHTTPServer(("127.0.0.1", claim_ports()), Api)
    threading.Thread(target=api.serve_forever, daemon=True).start()
    c = Cluster(
        folder + "/c",
        "--protect",
        f"api=http://127.0.0.1:{api.server_port}",
        "--edges",
        0,
        "--shards",
        1,
        "--partitions",
        1,
        "--archive",
        folder + "/a",
        "--archive-after",
        "1h" if CONTROL else "1s",
    )
    carrier = c.spawn(c.root("run", ["api"]), ["api"])

    def send():
        url = urllib.parse.urlparse(c.nodes[-1]["proxyUrl"])
        with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=10)) as conn:
            conn.request("POST", "/refunds", b"{}", {"Rootfence-Token": carrier["token"], "Idempotency-Key": "refund"})
            got = conn.getresponse()
            return got.status != 503 and (got.status, got.read())

    first = wait_for(send, 15, "the proxy does not serve")
    if first[0] != 201:
        raise Broken(f"the first call got {first}")
    if not LARGE:
        c.revoke("run")
        wait_for(lambda: CONTROL or c.has_left("run"), 60, "the root did not leave")
    for _ in range(30):  # The partition drops the root's rows some time after the authority has.
        if (replay := wait_for(send, 15, "the proxy does not serve")) != first:
            break
        time.sleep(0.5)
    c.lose()
    return replay != first, f"the first answer was 201, the replay gets {replay[0]}, and the API got {len(calls)} call"


run(main)
