# mark: open
"""The API redirects /payments to /payments/, and deduplicates by Idempotency-Key. A worker pays under the old release,
and its replacement, a sibling, repeats the request after the upgrade. --control has the API redirect nothing."""

import os

from rig import CONTROL, Api, Cluster, need, run, wait_for

payments = {}


def handle(r):
    if r.path == "/payments" and not CONTROL:
        return r.reply(307, b"", {"Location": "/payments/"})
    r.reply(201, {"id": payments.setdefault(r.headers["Idempotency-Key"], len(payments) + 1)})


def main():
    c = Cluster(Api(handle).url)
    new, c.program = c.program, os.environ["ROOTFENCE_0_5"]

    def pay(token):
        got = c.send(token, "POST", "/payments", "invoice-7", b'{"cents": 500}')
        if got.status == 307:
            got = c.send(token, "POST", got.headers["Location"], "invoice-7", b'{"cents": 500}')
        return got.status not in (0, 409, 503, 504) and got

    with c:
        parent = c.must("root", "create", "run-1", "--service", "api")
        workers = [c.must("spawn", f"worker-{n}", "--service", "api", "--token", parent) for n in range(3)]
        need(pay(workers[0]) and pay(workers[1]) and len(payments) == 1, "the old release did not pay once")
        c.upgrade_from_below_version_7(new)
        got = wait_for(lambda: pay(workers[2]), 40, "the upgraded cluster does not serve")
        return len(payments) > 1, f"the sibling's repeat got {got}, and the API has made {len(payments)} payment(s)"


run(main)
