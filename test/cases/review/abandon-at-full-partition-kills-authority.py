# mark: by-hand
"""An operator abandons permits of an overloaded service. The authority node that takes the call must stay up.

With --control the service has the same load, and the operator only lists permits.
"""

import contextlib
import hashlib
import re
import signal
import subprocess
import threading
import time
import uuid

import frames
from corerig import CONTROL, Cluster, main, need

SERVICES = [
    {"name": "tickets", "handler": "tickets", "partitions": 1},
    {"name": "crm", "external": True, "partitions": 1},
]
SECONDS = 40


def scene():
    with Cluster(services=SERVICES) as c:
        key, authorities = c.info["operatorKey"], c.of("authority")
        agents = [c.spawn(c.root(f"run-{i}"), "agent") for i in range(60)]
        permits = [c.admit(agent)[1]["permit"] for agent in agents]
        stuck = c.admit(c.spawn(c.root("stuck"), "agent"))[1]["permit"]
        need(c.revoke("stuck", wait_ms=300)[0] == "PENDING", "the revoke does not wait for its permit")
        c.root("other")

        # Holders repeat settlements with answers of 60 kB, and with none, and agents ask for new permits.
        settle = [frames.field(1, p) + frames.field(2, "committed") for p in permits]
        large = frames.batch("crm", [(frames.SETTLE, s + frames.field(5, b"a" * 60_000)) for s in settle[:15]])
        small = frames.batch("crm", [(frames.SETTLE, s) for s in settle * 2])
        digest = frames.field(3, hashlib.sha256(b"").digest()) + frames.field(4, "holder")
        end = time.monotonic() + SECONDS
        done, rounds = threading.Event(), []

        def load(url):
            try:
                with frames.connect(url, key) as s:
                    while time.monotonic() < end and not done.is_set():
                        new = frames.field(2, uuid.uuid4().hex) + digest
                        admits = frames.batch(
                            "crm", [(frames.ADMIT, frames.field(1, a["token"]) + new) for a in agents] * 4
                        )
                        s.sendall(large + small + admits)
                        rounds.append(1)
                        time.sleep(0.015)
            except OSError:
                pass

        def slow_followers():
            followers = [n for n in c.of("crm") if n != leader]
            while time.monotonic() < end and not done.is_set():
                c.kill(*followers, sig=signal.SIGSTOP)
                time.sleep(0.4)
                c.kill(*followers, sig=signal.SIGCONT)
                time.sleep(0.015)

        groups = c.must("Cluster/GetHealth", {})["groups"]
        leader = next(g["leader"] for g in groups if g["name"] == "crm.0")
        threads = [threading.Thread(target=load, args=(c.urls[leader],)), threading.Thread(target=slow_followers)]
        for t in threads:
            t.daemon = True
            t.start()
        time.sleep(4)
        down, calls = [], 0
        while time.monotonic() < end and 2 * len(down) < len(authorities):
            with contextlib.suppress(subprocess.TimeoutExpired):
                if CONTROL:
                    c.cli("permit", "list", "--root", "stuck", timeout=12)
                else:
                    ran = c.cli("permit", "abandon", stuck, "--note", "its holder is gone", "--yes", timeout=12)
                    need("unknown flag" not in ran.stderr, ran.stderr)
            calls += 1
            time.sleep(0.02)
            down = [n for n in authorities if c.processes[n].poll() is not None]
        done.set()
        threads[1].join()
        if not down:
            need(len(rounds) > 100, "the load did not reach the service")
            return False, f"every authority node is up after {calls} commands"
        why = c.revoke("other", wait_ms=2000, seconds=3)[0] or "success"
        panic = re.search(r"panic: .*", c.log(down[0]))
        where = re.search(r"\w+\.\(\*\w+\)\.\w+", c.log(down[0])[panic.end() :] if panic else "")
        return True, (
            f"{len(down)} of {len(authorities)} authority nodes ended within {calls} runs of `permit abandon` "
            f"({panic and panic.group()}, in {where and where.group()}); another root's revoke then got {why}"
        )


main(scene)
