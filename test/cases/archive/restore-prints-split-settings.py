# mark: fixed
"""A proxy has the final job status "sent, delivered". The commands that a restore prints must set the same, and must not make
"sent" final by itself. With --control the status has no comma."""

import http.server
import shlex

from rig import *

FINAL = "sent and delivered" if CONTROL else "sent, delivered"


class Api(http.server.BaseHTTPRequestHandler):
    """Its one job never ends."""

    def answer(self, status=200):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b'{"id":"1","status":"sent"}' if status == 200 else b'{"id":"1","status":"queued"}'
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        self.answer()

    def do_POST(self):
        self.answer(202)

    def log_message(self, *_):
        pass


def main(folder):
    api = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Api)
    threading.Thread(target=api.serve_forever, daemon=True).start()
    services = [{"name": "post", "handler": "http", "upstream": f"http://127.0.0.1:{api.server_port}", "partitions": 1}]
    archive = folder + "/a"
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    c.must_cli(
        "service", "set", "post", "--job-url", "/jobs/{id}", "--job-field", "status", "--job-committed", f'"{FINAL}"'
    )
    await_archived(archive, c.trust)
    c = Planned(folder + "/next", services, "--restore-from", archive, "--trust", c.lose(), "--old-nodes-stopped")
    printed = next(line for line in c.said.splitlines() if line.strip().startswith("rootfence service set"))
    print(printed.strip())
    c.must_cli(*shlex.split(printed)[1:])

    carrier = c.spawn(c.root("run", ["post"]), ["post"])
    proxy = urllib.parse.urlparse(next(n["proxyUrl"] for n in c.nodes if n.get("proxyUrl"))).netloc

    def start_job():
        conn = http.client.HTTPConnection(proxy, timeout=10)
        conn.request("POST", "/letters", "{}", {"Rootfence-Token": carrier["token"], "Idempotency-Key": "one"})
        return conn.getresponse().status == 202

    wait_for(start_job, 20, "the job did not start")
    answer = c.revoke("run", wait_ms=7000)[0] or "acknowledged"
    return answer == "acknowledged", f'the job is "sent", and not yet "{FINAL}"; the revoke is {answer}'


run(main)
