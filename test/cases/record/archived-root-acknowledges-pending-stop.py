# mark: fixed
"""A stop that waits for a child's open permit is reported as acknowledged, and the child then makes its effect.

The stopped carrier was rebound, and its first root was revoked. The stop itself lets that root leave for the archive,
and the repeated call then forgets the carrier's other root. With --control, the roots stay on the nodes.
"""

import http.client
import http.server
import threading
import time
import urllib.parse

import rig

arrived, go_on, landed = threading.Event(), threading.Event(), []


class Upstream(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        arrived.set()
        go_on.wait(90)
        landed.append(time.monotonic())
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def main(folder):
    upstream = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Upstream)
    threading.Thread(target=upstream.serve_forever, daemon=True).start()
    cluster = rig.Cluster(
        f"{folder}/fence",
        *("--services", "payments", "--protect", f"api=http://127.0.0.1:{upstream.server_port}"),
        *("--archive", f"{folder}/archive", "--archive-after", "1h" if rig.CONTROL else "2s"),
    )
    planner = cluster.spawn(cluster.root("old", ["api"]), ["api"], "planner")
    cluster.root("new", ["api"])
    cluster.ask("Rebind", carriers=[planner["id"]], toRoot="new", toEpoch=1)
    if cluster.revoke("old")[0]:
        raise rig.Broken("the revoke of the first root was not acknowledged")
    payer, answers = cluster.spawn(planner, ["api"], "payer"), []

    def pay():
        url = next(n["proxyUrl"] for n in cluster.nodes if n.get("proxyUrl"))
        conn = http.client.HTTPConnection(urllib.parse.urlparse(url).netloc, timeout=100)
        conn.request("POST", "/refunds", "{}", {"Rootfence-Token": payer["token"], "Idempotency-Key": "refund-1"})
        answers.append(conn.getresponse().headers.get("Rootfence-Outcome"))

    call = threading.Thread(target=pay, daemon=True)
    call.start()
    if not arrived.wait(15):
        raise rig.Broken("the child's call did not reach the upstream")
    began, codes = time.monotonic(), []
    while time.monotonic() < began + 25 and 0 not in codes:
        code, out, err = cluster.cli("revoke", "--carrier", planner["id"], "--reason", "loops", "--wait", "1s", "--yes")
        codes.append(code)
        time.sleep(0.2)
    print(out + err)
    if codes[0] != 3:
        raise rig.Broken(f"the first stop exited {codes[0]}")
    reason, _ = cluster.attempt("RevokeCarrier", None, 3, carrier=planner["id"], reason="loops", waitMs=500)
    told = time.monotonic()
    time.sleep(1)
    go_on.set()
    call.join(20)
    if reason and 0 not in codes:
        return False, f"the stop stayed {reason} for as long as the child's call was under way"
    return bool(landed), (
        f"the stop was pending, and after {told - began:.0f} s the same command exited {codes[-1]} and RevokeCarrier "
        f"gave {reason or 'success'}; {landed[0] - told:.1f} s later the child's effect landed, as {answers}"
    )


rig.run(main)
