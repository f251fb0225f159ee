# mark: fixed
"""A rehearsed cluster loses its archive, and is given the original's as its backup, while the original does not answer
that machine: here it is paused. The original must run on afterwards. --control lets the original answer."""

import signal

from rig import *


def main(folder):
    archive, services = folder + "/a", [{"name": "payments", "handler": "payments", "partitions": 1}]
    old = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    carrier = old.spawn(old.root("run", ["payments"]), ["payments"])
    await_archived(archive, old.trust)
    flags = ["--restore-from", archive, "--trust", old.trust, "--rehearse"]
    trial = Planned(folder + "/trial", services, *flags, shards=1, archive={"location": folder + "/b"})
    trial.stop(*trial.names())
    shutil.rmtree(folder + "/b")
    silent = [] if CONTROL else list(old.pids.values())
    for pid in silent:
        os.kill(pid, signal.SIGSTOP)
    code, _, err = cli("archive", "set", archive, "--dir", trial.dir, "--accept-loss")
    for pid in silent:
        os.kill(pid, signal.SIGCONT)
    time.sleep(4)
    ended = [name for name in old.names() if "never start this node again" in old.node_log(name)]
    paid = old.pay(carrier, "next", seconds=5)[0] or "committed"
    return (
        bool(ended),
        f"`archive set` exits {code} {err[:90]!r}; {len(ended)} of the original's nodes end for good; a payment is {paid}",
    )


run(main)
