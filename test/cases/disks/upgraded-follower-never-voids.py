# mark: open
"""Each sink of an earlier release (ROOTFENCE_0_4) has one attempt open at a paused upstream. All nodes are killed,
adopted and upgraded. The upstream then goes on, and the root is revoked.
--control restarts them on the earlier release. --clean stops them with SIGTERM."""

import os
import signal
import subprocess
import sys
import tempfile
import time

from nodes import Cluster, b64, give_up

from ports import claim_ports

NEW = os.environ.get("ROOTFENCE") or give_up("set ROOTFENCE")
OLD = os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_0_4") or give_up("set ROOTFENCE_0_4")
address = f"127.0.0.1:{claim_ports()}"
MAIL = {"name": "mail", "handler": "upstream", "external": True, "upstream": address, "partitions": 1}


def commit(name, key, timeout):
    return c.once(c.node[name]["url"], "Sink/Commit", {"token": token, "key": key, "payload": b64(b"x")}, timeout)[0]


def permits():
    return c.must("mail", "Sink/ListPermits", {})["permits"]


def leave_open(name):
    commit(name, "open-at-" + name, 0.3)
    return any(p["key"] == "open-at-" + name for p in permits())


with tempfile.TemporaryDirectory() as record:
    upstream = subprocess.Popen([NEW, "upstream", "--listen", address, "--dir", record], stdout=subprocess.DEVNULL)
    try:
        with Cluster([MAIL]) as c:
            token = c.carrier("run", ["mail"])
            for name in c.sinks:
                any(commit(name, name, 5) is None or time.sleep(0.2) for _ in range(50)) or give_up("no effect")
            time.sleep(0.3)
            upstream.send_signal(signal.SIGSTOP)
            for name in c.sinks:
                any(leave_open(name) for _ in range(50)) or give_up("no permit opened")
            len(permits()) == 3 or give_up("three permits should be open")
            c.program = OLD if "--control" in sys.argv else NEW
            (c.stop if "--clean" in sys.argv else c.kill)(*c.names)
            for name in c.names if c.program == NEW else ():
                subprocess.run([NEW, "adopt", "--own-data", "--config", c.node[name]["config"]], check=True)
            c.start(*c.names)
            c.ready(*c.names, seconds=60, leaders=True) or give_up("the nodes are not ready")
            upstream.send_signal(signal.SIGCONT)
            reason, _ = c.revoke("run", seconds=30)
            left = [(p["key"], p["holderState"]) for p in permits()]
            leader = [line.split()[1] for line in c.run("status")[1].splitlines() if line.startswith("mail.0")]
    finally:
        upstream.kill()
        upstream.wait()
print(f"the revoke is {reason or 'acknowledged'}; mail.0 is led by {leader}; still open: {left}")
sys.exit(0 if reason is None else 1 if reason == "PENDING" and left else 2)
