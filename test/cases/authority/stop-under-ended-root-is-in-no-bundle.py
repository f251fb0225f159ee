# mark: fixed
"""A run finishes while its payer's call is open. A key then stops that payer, and a carrier of another root, for one
reason, through the API. The incident's bundle is made and verified. --control leaves the finish out."""

import json

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        run = c.root("run")
        payer, other = c.spawn(run, "payer"), c.spawn(c.root("other"), "other")
        need(c.admit(payer)[0] is None, "Admit failed")
        if not CONTROL:
            need(c.call("Finish", {"token": run["token"], "waitMs": 0})[0] == "PENDING", "Finish should be pending")
        need(c.stop(payer, wait_ms=500)[0] == "PENDING", "the payer's stop should wait for its permit")
        need(c.stop(other)[0] is None, "the other stop was not acknowledged")
        incident = c.must("ListIncidents", {})["incidents"][0]["id"]
        c.cli("bundle", "--incident-id", incident, "--out", "incident.zip")
        verified = c.cli("verify", "incident.zip", "--trust", c.trust, "--json")
        bundle = json.loads(verified.stdout)["bundle"]
        return verified.returncode == 0, (
            f"the payer's stop is pending, its call may still land, the incident's bundle is {bundle['completeness']}, "
            f"and `verify` exits {verified.returncode}"
        )


main(scene)
