# mark: fixed
"""A run finishes while its payer's call is open. An operator stops an idle carrier of it, for a small reason. Later a
key leaks, and that run and another are revoked. The bundle of the leak must have the run, whose call may still land.
--control leaves the stop out."""

import json
import sys

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        run = c.root("run")
        payer, logger = c.spawn(run, "payer"), c.spawn(run, "logger")
        c.spawn(c.root("other"), "other")
        need(c.admit(payer)[0] is None, "Admit failed")
        need(c.call("Finish", {"token": run["token"], "waitMs": 0})[0] == "PENDING", "Finish should be pending")
        if "--command" in sys.argv and not CONTROL:
            c.cli("revoke", "--carrier", logger["id"], "--reason", "noisy logger", "--yes", "--wait", "1s")
        elif not CONTROL:
            stop = {"carrier": logger["id"], "reason": "noisy logger", "waitMs": 300}
            need(c.call("RevokeCarrier", stop)[0] in (None, "PENDING"), "the stop failed")
        roots = [{"root": name, "epoch": 1} for name in ("run", "other")]
        why = c.call("Revoke", {"roots": roots, "reason": "leaked key", "waitMs": 1500})[0]
        need(why == "PENDING", "the revoke should wait for the payer's permit")
        incident = c.must("ListIncidents", {"contains": "leaked"})["incidents"][0]["id"]
        listed = [r["root"] for r in c.must("GetIncident", {"id": incident})["revocations"]]
        c.cli("bundle", "--incident-id", incident, "--out", "incident.zip")
        verified = c.cli("verify", "incident.zip", "--trust", c.trust, "--json")
        print(c.cli("audit").stdout)
        return "run" not in listed, (
            f"the revoke of run and other is pending, its incident lists {listed}, its bundle is "
            f"{json.loads(verified.stdout)['bundle']['completeness']}, and `verify` exits {verified.returncode}"
        )


main(scene)
