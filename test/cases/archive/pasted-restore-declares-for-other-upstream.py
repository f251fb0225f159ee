# mark: fixed
"""A proxy was moved to a second API, whose 202 is declared final and whose resolver's URL has a query. The commands
that a restore prints are pasted. They must not declare that of the description's API, where a 202 may start a job,
since a revoke is then acknowledged while the job runs. With --control the URL has no query."""

import http.server
import shlex

from rig import *


class Api(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.calls += 1
        self.send_response(202)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def serve():
    api = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Api)
    api.calls = 0
    threading.Thread(target=api.serve_forever, daemon=True).start()
    return api


def main(folder):
    first, second, archive = serve(), serve(), folder + "/a"
    services = [{"name": "post", "handler": "http", "upstream": f"http://127.0.0.1:{first.server_port}"}]
    c = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    url = f"http://127.0.0.1:{second.server_port}"
    resolver = url + ("/attempts" if CONTROL else "/attempts?tenant=acme")
    c.must_cli("service", "set", "post", "--upstream", url, "--resolver", resolver)
    c.must_cli("service", "declare", "post", "--final-status", "202")
    await_archived(archive, c.trust)
    c = Planned(folder + "/next", services, "--restore-from", archive, "--trust", c.lose(), "--old-nodes-stopped")
    for line in c.said.splitlines():
        if line.lstrip(" #").startswith("rootfence service "):
            print(line.strip())
            if words := shlex.split(line, comments=True):
                c.must_cli(*words[1:])
    carrier = c.spawn(c.root("run", ["post"]), ["post"])
    proxy = urllib.parse.urlparse(next(n["proxyUrl"] for n in c.nodes if n.get("proxyUrl"))).netloc

    def call():
        conn = http.client.HTTPConnection(proxy, timeout=10)
        conn.request("POST", "/letters", "{}", {"Rootfence-Token": carrier["token"], "Idempotency-Key": "one"})
        return conn.getresponse().status == 202

    wait_for(call, 20, "the call did not pass")
    answer = c.revoke("run", wait_ms=3000)[0] or "acknowledged"
    line = f"the description's API got {first.calls} calls and the second {second.calls}; the revoke is {answer}"
    return first.calls and answer == "acknowledged", line


run(main)
