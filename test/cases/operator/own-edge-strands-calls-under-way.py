# mark: fixed
"""`edge add --service` runs while a shared edge has a proxied call of that service under way, as docs/edges.md says
to do. The call ends well, and its root is then revoked. --control adds a shared edge."""

import threading
import time

from deployed import CONTROL, Api, Cluster, background, run, wait_for


def main():
    added = threading.Event()
    upstream = Api(lambda request: (added.wait(5), time.sleep(1), request.reply(200, b"paid")))
    crm = {"name": "crm", "handler": "http", "upstream": upstream.url, "nodes": 3}
    with Cluster([{"name": "tickets", "handler": "tickets"}, crm], edges=1) as c:
        token = c.carrier("run", "crm")
        call = background(c.proxy, "edge-0", "crm", token, "k", timeout=40)
        wait_for(lambda: upstream.seen, 15, "no call reached the upstream")
        code, _ = c.run("edge", "add", "crm-edge", *([] if CONTROL else ["--service", "crm"]))
        added.set()
        call.join()
        if code == 0:
            c.reload()
            c.start("crm-edge")
            c.must_be_ready("crm-edge")
            c.restart("edge-0")
        retry = c.proxy("crm-0", "crm", token, "k")
        reason = c.revoke("run", seconds=30)[0]
        rows = c.must("Authority/ListAcceptances", {"root": "run", "epoch": 1})["acceptances"]
        permits = c.must("Authority/ListPermits", {"service": "crm"})["permits"]
        return reason is not None or len(rows) != 1, (
            f"the agent got {call.result[:2]} {call.result[2][:40]!r}, and its retry {retry[:2]}; the ledger has "
            f"{len(rows)} rows; the revoke is {reason or 'acknowledged'}; open permits: {[p['holderState'] for p in permits]}"
        )


run(main)
