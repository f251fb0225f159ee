# mark: open
"""Two siblings each mean to pay, and happen to use one key and body, at an API that deduplicates by Idempotency-Key.
--control gives them different keys."""

import re

from rig import CONTROL, Api, Cluster, need, run

payments = {}


def main():
    api = Api(lambda r: r.reply(201, {"id": payments.setdefault(r.headers["Idempotency-Key"], len(payments) + 1)}))
    with Cluster(api.url) as c:
        parent = c.must("root", "create", "run-1", "--service", "api")
        got = []
        for name in ("first", "second"):
            token = c.must("spawn", name, "--service", "api", "--token", parent)
            got.append(c.send(token, "POST", "/payments", name if CONTROL else "step-1", b'{"cents": 500}'))
        need(got[0].status == 201 and c.revoke("run-1"), f"the payments got {got}")
        counted = sum(map(int, re.findall(r"\): .*?(\d+) effect", c.must("certificate", "run-1"))))
        marked = got[1].status != 201 or set(got[1].headers) != set(got[0].headers)
        saw = f"the siblings got {got}, the API made {len(payments)} payment(s), and the certificate counts {counted}"
        return len(payments) == 1 and not marked, saw


run(main)
