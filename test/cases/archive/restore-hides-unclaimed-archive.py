# mark: fixed
"""A restore from a backup names the cluster's own archive with --also-from, as the manual says, but that is not mounted.
The restore must say that it was not taken over, or else the old nodes must stop. With --control it is mounted."""

from rig import *

SERVICES = [{"name": "payments", "handler": "payments", "partitions": 1}]


def main(folder):
    own, backup = folder + "/own", folder + "/backup"
    old = Planned(folder + "/old", SERVICES, shards=1, archive={"location": own})
    carrier = old.spawn(old.root("run", ["payments"]), ["payments"])
    await_archived(own, old.trust)
    old.stop(*old.names())
    shutil.copytree(own, backup)
    if not CONTROL:
        os.rename(own, own + "-away")
    places = ["--restore-from", backup, "--also-from", own, "--older-point", "--without-claim"]
    new = Planned(folder + "/new", SERVICES, *places, "--trust", old.trust, "--old-nodes-stopped")
    print(new.said.split("\n\n")[0])
    if not CONTROL:
        os.rename(own + "-away", own)

    old.start(*old.names())
    answer, end = "none", time.monotonic() + 20
    while answer and any(alive(pid) for pid in old.pids.values()) and time.monotonic() < end:
        answer = old.pay(carrier, "after", seconds=0.5)[0]
    warned = own + " was NOT taken over" in new.said
    return (
        not answer and not warned,
        f"the restore has warned: {warned}; a payment at the old nodes: {answer or 'committed'}",
    )


run(main)
