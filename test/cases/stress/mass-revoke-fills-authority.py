# mark: by-hand
"""Authority nodes that hold a fleet within their memory limit go past their container's size when it is revoked.

The nodes have GOMEMLIMIT=300MiB, which a container of 353 MiB would give them. The fleet is 15,000 roots with one carrier
at 64 services. Exit 1: an authority node had more anonymous memory than that container. --control: there is no revoke.
"""

import threading
import time

from rig import CONTROL, CORES, CannotTell, Cluster, run

LIMIT, CONTAINER = 300, 353
SERVICES = ",".join(["tickets"] + [f"s{i}" for i in range(63)])


def main():
    with Cluster("--services", SERVICES, cores=CORES[:4], env={"GOMEMLIMIT": f"{LIMIT}MiB"}) as c:

        def memory():
            return max(size or 0 for name, size in c.memory("RssAnon").items() if name.startswith("authority"))

        c.fleet(services=SERVICES, roots=15000, carriers=1)
        before = most = memory()
        if before > CONTAINER:
            raise CannotTell(f"the fleet itself took {before} MiB")
        if not CONTROL:
            threading.Thread(target=lambda: c.revoke(45, labels={"fleet": "run"}), daemon=True).start()
        end = time.monotonic() + 110
        while most <= CONTAINER and time.monotonic() < end:
            most = max(most, memory())
            time.sleep(0.1)
    return int(most > CONTAINER), f"an authority node had {before} MiB before the revoke and {most} in it"


run(main)
