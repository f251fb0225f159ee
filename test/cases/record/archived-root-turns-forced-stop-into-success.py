# mark: fixed
"""The stop of a rebound carrier is FORCED, and once its birth root has left for the archive the same call succeeds.

The carrier has an abandoned permit under the root that it was rebound to, so its effect may still land.
With --control, the roots stay on the nodes.
"""

import time

import rig


def stop(cluster, carrier):
    reason, reply = cluster.attempt("RevokeCarrier", carrier=carrier["id"], reason="it loops")
    if reason in rig.RETRYABLE - {"UNAVAILABLE"}:
        raise rig.Broken(f"RevokeCarrier: {reason}: {reply}")
    if reason:
        return reason
    states = [f"{r['root']} {r['state']}, {r['indeterminate']} indeterminate" for r in reply["revocations"]]
    return f"success ({'; '.join(states)})"


def main(folder):
    after = "1h" if rig.CONTROL else "2s"
    cluster = rig.Cluster(
        f"{folder}/fence", "--services", "billing", "--archive", f"{folder}/archive", "--archive-after", after
    )
    payer = cluster.spawn(cluster.root("old", ["billing"]), ["billing"], "payer")
    cluster.root("new", ["billing"])
    cluster.ask("Rebind", carriers=[payer["id"]], toRoot="new", toEpoch=1)
    if cluster.revoke("old")[0]:
        raise rig.Broken("the revoke of the first root was not acknowledged")
    reason, admitted = cluster.admit("billing", payer, "refund-1")
    if reason:
        raise rig.Broken(f"Admit: {reason}")
    cluster.ask("AbandonPermits", permits=[admitted["permit"]], note="its worker is cut off")
    before = stop(cluster, payer)
    if before != "FORCED":
        raise rig.Broken(f"the first stop was {before}")
    if rig.CONTROL:
        time.sleep(8)
    else:
        deadline = time.monotonic() + 40  # A fix may also keep the root on the nodes.
        while not cluster.has_left("old") and time.monotonic() < deadline:
            time.sleep(0.2)
    later = stop(cluster, payer)
    code, out, err = cluster.cli("revoke", "--carrier", payer["id"], "--reason", "it loops", "--yes")
    print(out + err)
    shows = later.startswith("success")
    return shows, f"with an abandoned permit, the stop was {before} and is now {later}; the command exits {code}"


rig.run(main)
