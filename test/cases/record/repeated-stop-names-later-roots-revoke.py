# mark: fixed
"""While the store is down, a repeated stop names a later root's revoke in the place of the stop under that root.

The carrier was rebound to that root, which has since been revoked and has left for the archive. The first answer and
a refusal that asks for a retry are both right. With --control, the store stays up.
"""

import os

import rig


def stop(cluster, carrier):
    reason, reply = cluster.attempt("RevokeCarrier", carrier=carrier["id"], reason="it loops", waitMs=5000)
    return reason, [] if reason else [r["root"] for r in reply["revocations"]]


def main(folder):
    objects, mount = f"{folder}/objects", f"{folder}/archive"
    os.mkdir(objects)
    os.symlink(objects, mount)
    cluster = rig.Cluster(f"{folder}/fence", "--services", "billing", "--archive", mount, "--archive-after", "1s")
    payer = cluster.spawn(cluster.root("old", ["billing"]), ["billing"], "payer")
    cluster.root("new", ["billing"])
    cluster.ask("Rebind", carriers=[payer["id"]], toRoot="new", toEpoch=1)
    rig.wait_for(lambda: not stop(cluster, payer)[0], 40, "the stop")
    reason, first = stop(cluster, payer)
    if reason:
        raise rig.Broken(f"RevokeCarrier: {reason}")
    rig.wait_for(lambda: not cluster.revoke("new")[0], 40, "the revoke")
    rig.wait_for(lambda: cluster.has_left("new"), 60, "the later root's move to the archive")
    if not rig.CONTROL:
        os.symlink(os.devnull, f"{mount}.down")
        os.replace(f"{mount}.down", mount)
    reason, later = stop(cluster, payer)
    return reason not in rig.RETRYABLE and later != first, f"the stop gave {first}, and then {reason or later}"


rig.run(main)
