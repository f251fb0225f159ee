# mark: by-hand
"""Nodes that hold a fleet well within their memory limit go far past that limit when the fleet is revoked.

The nodes have GOMEMLIMIT=300MiB, which a container of 353 MiB would give them. The fleet is 15,000 roots with one carrier
at 64 services. Only anonymous memory is counted. Exit 1: a node had over twice the container's size.
--control: the same roots are revoked 200 at a time, each lot after the last one's evidence is final.
"""

import threading
import time

from rig import CONTROL, CORES, CannotTell, Cluster, chunks, run

LIMIT, ROOTS = 300, 15000
CONTAINER = LIMIT / 0.85
SERVICES = ",".join(["tickets"] + [f"s{i}" for i in range(63)])


def main():
    with Cluster("--services", SERVICES, cores=CORES[:4], env={"GOMEMLIMIT": f"{LIMIT}MiB"}) as c:
        c.fleet(services=SERVICES, roots=ROOTS, carriers=1)
        before, peaks = max(c.memory("RssAnon").values()), {}
        if before > CONTAINER:
            raise CannotTell(f"the fleet itself took {before} MiB")

        def watch():
            while True:
                for name, size in c.memory("RssAnon").items():
                    peaks[name] = max(peaks.get(name, 0), size or 0)
                time.sleep(0.1)

        def await_evidence():
            while c.gauge("rootfence_pending_revokes") and time.monotonic() < end:
                time.sleep(0.2)

        threading.Thread(target=watch, daemon=True).start()
        end = time.monotonic() + 110
        if CONTROL:
            for some in chunks(range(ROOTS), 200):
                why, _, _ = c.revoke(10, roots=[{"root": f"run-{n}", "epoch": 1} for n in some])
                await_evidence()
        else:
            why, _, _ = c.revoke(45, labels={"fleet": "run"})
            await_evidence()
        print("the last revoke got", why or "success", "and the peaks in MiB were", peaks)
    most = max(peaks.values())
    return int(
        most > 2 * CONTAINER
    ), f"with a limit of {LIMIT} MiB, a node had {before} MiB before the revoke and {most} in it"


run(main)
