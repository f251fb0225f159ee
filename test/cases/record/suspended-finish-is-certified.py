# mark: fixed
"""A rebound carrier's finish gets SUSPENDED, which says that it did nothing, and a certificate calls it finished.

The root that it was rebound to is suspended, and its birth root is not. With --control, the birth root is suspended.
"""

import glob
import json

import rig


def main(folder):
    cluster = rig.Cluster(f"{folder}/fence", "--services", "payments")
    payer = cluster.spawn(cluster.root("old", ["payments"]), ["payments"], "payer")
    cluster.root("new", ["payments"])
    cluster.ask("Rebind", carriers=[payer["id"]], toRoot="new", toEpoch=1)
    suspended = [{"root": "old" if rig.CONTROL else "new", "epoch": 1}]
    cluster.ask("Suspend", roots=suspended, reason="a look", waitMs=5000, requestId="look")
    reason, message = cluster.once("authority", "Authority/FinishCarrier", {"token": payer["token"]})
    if reason not in (None, "SUSPENDED", "OUTCOME_UNKNOWN"):
        raise rig.Broken(f"FinishCarrier: {reason}: {message}")
    rig.wait_for(lambda: not cluster.revoke("old")[0], 40, "the revoke")
    cluster.must_cli("certificate", "old", "--out", f"{folder}/out")
    path = glob.glob(f"{folder}/out/old*")[0]
    code, out, err = rig.cli("verify", path, "--trust", cluster.trust, "--json")
    if code:
        raise rig.Broken(f"verify: exit {code}: {err}")
    finished = '"ended": "finished"' in json.dumps(json.loads(out))
    return reason == "SUSPENDED" and finished, f"the only finish got {reason}, and is in the certificate: {finished}"


rig.run(main)
