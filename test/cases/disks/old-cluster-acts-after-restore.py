# mark: fixed
"""Every node has stopped, and the cluster is restored from a backup of its archive. The restored cluster certifies a root
as ended. Then the old machines boot, and start their nodes. These must not commit under that root.

--control also names the cluster's own archive."""

from rig import *


def main(folder):
    archive, backup, services = (
        folder + "/a",
        folder + "/backup",
        [{"name": "payments", "handler": "payments", "partitions": 1}],
    )
    old = Planned(folder + "/c", services, shards=1, archive={"location": archive})
    carrier = old.spawn(old.root("run", ["payments"]), ["payments"])
    old.pay(carrier, "first")
    await_archived(archive, old.trust)
    old.stop(*old.names())
    shutil.copytree(archive, backup)
    flags = ["--restore-from", backup, "--trust", old.trust, "--old-nodes-stopped"] + ["--also-from", archive] * CONTROL
    try:
        new = Planned(folder + "/next", services, *flags, shards=1, archive={"location": backup})
    except Broken as e:
        if CONTROL or not str(e).startswith("init:"):
            raise
        return False, f"the restore is refused: {e}"
    print(new.said.replace(folder, ""))
    answer = new.revoke("run")[0] or "acknowledged"
    new.ask("GetCertificate", root="run", epoch=1)
    old.start(*old.names())
    reason = old.pay(carrier, "second")[0]
    return (
        not reason,
        f"the restored cluster's revoke is {answer}; an old token's payment at the old nodes is then {reason or 'committed'}",
    )


run(main)
