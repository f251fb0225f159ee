"""`node replace` of a healthy sink, while its proxy has calls under way. Nothing fails, and the upstream answers 200.

--set-address gives that sink a new address instead.
--control restarts it with SIGTERM instead, which lets those calls end."""

import http.server
import sys
import threading
import time

from site_lab import Broken, Site, main, until

CALLS, ANSWER_AFTER = 3, 8


def scene(control):
    arrived, finished = [], []

    class Upstream(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            arrived.append(self.rfile.read(int(self.headers["Content-Length"])))
            time.sleep(ANSWER_AFTER)
            self.send_response(200)
            self.send_header("Content-Length", "4")
            self.end_headers()
            self.wfile.write(b"done")
            finished.append(1)

        def log_message(self, *_):
            pass

    upstream = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Upstream)
    threading.Thread(target=upstream.serve_forever, daemon=True).start()
    services = [
        {"name": "payments", "handler": "payments"},
        {"name": "orders", "handler": "http", "upstream": f"http://127.0.0.1:{upstream.server_port}"},
    ]
    with Site(services) as site:
        site.must("node", "add", "sink-3", "--like", "sink-2", "--host", site.host(3))
        site.install("sink-3")
        site.start("sink-3")
        site.healthy()
        proxy = {n["name"]: n["proxyUrl"] for n in site.info["nodes"] if n.get("proxyUrl")}
        token = site.carrier("run", ["orders"])["token"]

        def order(node, i):
            status, headers, body = site.http(
                proxy[node], "/orders", f"order {i}", {"Rootfence-Token": token, "Idempotency-Key": f"order-{i}"}, 60
            )
            return status, headers.get("Rootfence-Outcome") or headers.get("Rootfence-Reason"), body[:60]

        answers = []
        agents = [threading.Thread(target=lambda i=i: answers.append(order("sink-2", i))) for i in range(CALLS)]
        for agent in agents:
            agent.start()
        if not until(lambda: len(arrived) == CALLS, 5):
            raise Broken("the calls did not reach the upstream")
        moves = "--set-address" in sys.argv
        command = ("set-address", "sink-2", "--host", site.host(4)) if moves else ("replace", "sink-2", "sink-3")
        if control:
            site.restart("sink-2")
        elif site.show("node", *command, seconds=90)[0] != 0:  # A refusal while calls are under way is right too.
            until(lambda: len(finished) == CALLS, 20)
            site.must("node", *command)
        for agent in agents:
            agent.join()
        site.say("the agents got", answers)
        if not control:
            site.say("sink-2 exited", site.stop("sink-2"), "on SIGTERM")
            if moves:
                site.install("sink-2", ["node.json", "keys.json"])
                site.start("sink-2")
        site.reload()
        site.say("a retry at sink-0 gets", order("sink-0", 0))
        code, text = site.show("revoke", "run", "--reason", "done", "--yes", "--wait", "20s")
        permits = site.ok("authority", "Authority/ListPermits", {})["permits"]
        site.say("status:", site.problems())
        return code != 0 or bool(permits), (
            f"the upstream answered {len(finished)} of {CALLS} calls with 200; {len(permits)} permits stay open, "
            f"and revoke exits {code}"
        )


main(scene)
