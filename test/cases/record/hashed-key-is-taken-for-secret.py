# mark: fixed
"""An idempotency key or a carrier's name that is a plain SHA-256 in base64url is refused as a secret, for good.

About one such digest in two million has "rfk_" among its first characters. With --control, the next order's is used.
"""

import base64
import hashlib
import itertools

import rig


def digest(order):
    return base64.urlsafe_b64encode(hashlib.sha256(b"order-%d" % order).digest()).decode().rstrip("=")


def main(folder):
    order = next(n for n in itertools.count() if "rfk_" in digest(n)[:11]) + rig.CONTROL
    key = digest(order)
    cluster = rig.Cluster(f"{folder}/fence", "--services", "payments")
    root = cluster.root("run", ["payments"])
    payer = cluster.spawn(root, ["payments"])
    if reason := cluster.pay(payer, digest(0))[0]:
        raise rig.Broken(f"the first payment: {reason}")
    paid, _ = cluster.pay(payer, key)
    carriers = [{"name": key, "kind": "job", "services": ["payments"]}]
    spawned, _ = cluster.attempt("Spawn", token=root["token"], carriers=carriers)
    if {paid, spawned} - {None, "INVALID"}:
        raise rig.Broken(f"Commit: {paid}, Spawn: {spawned}")
    return paid or spawned, f"order-{order} has the digest {key}: Commit {paid or 'ok'}, Spawn {spawned or 'ok'}"


rig.run(main)
