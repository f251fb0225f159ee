"""A revoker's key is revoked. Every disk is then put back from a backup while the store is down, and the key revokes a root.
With --control the nodes restart on the disks that they have."""

from rig import *


def main(folder):
    archive = folder + "/archive"
    c = Cluster(folder + "/c", "--services", "payments", "--partitions", 1, "--archive", archive)
    key = c.new_key("leaked", "revoker")
    c.root("run", ["payments"])
    c.stop(*c.names(), sig=signal.SIGTERM)
    for name in c.names():
        shutil.copytree(c.data[name], f"{folder}/backup/{name}")
    c.start(*c.names())
    wait_for(lambda: c.cli("status")[0] == 0, 60, "the cluster is not healthy after the backup")
    c.must_cli("key", "revoke", "leaked")
    await_archived(archive, c.trust)

    c.stop(*c.names())
    for name in () if CONTROL else c.names():
        shutil.rmtree(c.data[name])
        shutil.copytree(f"{folder}/backup/{name}", c.data[name])
    os.rename(archive, archive + ".unmounted")
    c.start(*c.names())
    reason = c.revoke("run", key=key, wait_ms=500, seconds=30)[0]
    if reason not in (None, "PENDING", "UNAUTHENTICATED", "UNAVAILABLE"):
        raise Broken(
            f"the revoke gave {reason}; " + " ".join(c.node_log(n)[-300:] for n in c.names() if not alive(c.pids[n]))
        )
    return reason in (None, "PENDING"), f"the revoked key's revoke is {reason or 'acknowledged'}"


run(main)
