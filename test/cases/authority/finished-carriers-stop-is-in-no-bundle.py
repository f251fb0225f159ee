# mark: fixed
"""An operator stops two carriers for one reason. One has an unknown outcome and has finished, and a seal has met it.

The incident's bundle is then made and verified. --control has too few carriers for a seal.
"""

import json
import time

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster(manifestLimit=16) as c:
        root = c.root("run")
        payer, other = c.spawn(root, "payer"), c.spawn(root, "other")
        need(c.settle(c.admit(payer)[1]["permit"], "unknown")[0] is None, "Settle failed")
        c.finish(payer)
        for i in range(2 if CONTROL else 12):
            c.finish(c.spawn(root, f"job-{i}"))
        time.sleep(1)
        for carrier in (payer, other):
            ran = c.cli("revoke", "--carrier", carrier["id"], "--reason", "rogue refunds", "--yes")
            if ran.returncode != 0:
                return False, f"the stop of {carrier['id']} was refused, so it is not a part of the incident"
        incident = c.must("ListIncidents", {})["incidents"][0]["id"]
        c.cli("bundle", "--incident-id", incident, "--out", "incident.zip")
        verified = c.cli("verify", "incident.zip", "--trust", c.trust, "--json")
        bundle = json.loads(verified.stdout)["bundle"]
        covered = [s["stop"]["carrier"] for s in bundle["summaries"]]
        audited = any(json.loads(e)["target"] == payer["id"] for e in c.ok("audit", "--json").splitlines())
        return verified.returncode == 0, (
            f"both stops exited 0; the bundle is {bundle['completeness']}, has the stops of {covered}, and `verify` "
            f"exits {verified.returncode}; the audit log {'has' if audited else 'lacks'} the stop of {payer['id']}, "
            "whose outcome is unknown"
        )


main(scene)
