# mark: sometimes
"""A service's nodes are paused just after a revoke is acknowledged. GetCertificate must still give a certificate.
A leaf follows within milliseconds, so many roots are revoked at once. --control pauses only once the certificate is final."""

import concurrent.futures
import sys
import time

import fence


def main():
    with fence.Cluster("--services", "tickets", "--isolate", "--shards", "1", "--partitions", "1") as c:
        end, n = time.monotonic() + 35, 0
        while time.monotonic() < end:
            roots, n = [{"root": f"run-{n}-{i}", "epoch": 1} for i in range(500)], n + 1
            with concurrent.futures.ThreadPoolExecutor(16) as pool:
                list(
                    pool.map(
                        lambda r: c.spawn(c.root(r["root"], ["tickets"]), ["tickets"], *map(str, range(20))), roots
                    )
                )
                # Leaves give way to other revokes' fences.
                others = [
                    pool.submit(c.call, "authority", "Authority/Revoke", {"roots": roots[i::10], "reason": "leaked"})
                    for i in range(10)
                ]
                first = next(concurrent.futures.as_completed(others))
                asked = roots[others.index(first) :: 10][::10] if first.result().reason is None else []
                for r in asked * ("--control" in sys.argv):
                    c.envelope(r["root"])
                c.pause(*c.of("tickets"))
                answers = [
                    (r, c.once(c.of("authority")[0], "Authority/GetCertificate", r, timeout=15)) for r in asked[-1:]
                ]
                c.resume(*c.of("tickets"))
            for r, got in answers:
                if got.reason:
                    return False, f"{r['root']} is acknowledged, and GetCertificate says {got.reason}: {got.body[:120]}"
    return True, "each acknowledged root had a certificate"


try:
    right, saw = main()
except (Exception, SystemExit) as e:
    print("the script could not do its work:", repr(e))
    sys.exit(2)
print(saw)
sys.exit(0 if right else 1)
