# mark: fixed
"""A carrier is rebound from a run that then finishes, and is later stopped. `permit amend` and `root reauthorize` with the
stop's --incident-id must leave that run and its other carriers alone. --control revokes the run instead."""

import sys

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        old = c.root("old")
        survivor, stranger = c.spawn(old, "survivor"), c.spawn(old, "stranger")
        c.root("new")
        need(c.settle(c.admit(stranger, "strangers-order")[1]["permit"], "unknown")[0] is None, "Settle failed")
        need(c.rebind(survivor, "new")[0] is None, "the rebind failed")
        if CONTROL:
            need(c.revoke("old")[0] is None, "the revoke failed")
        else:
            c.must("Finish", {"token": old["token"], "waitMs": 8000})
        need(c.settle(c.admit(survivor, "own-order")[1]["permit"], "unknown")[0] is None, "Settle failed")
        if "--command" in sys.argv:
            c.cli("revoke", "--carrier", survivor["id"], "--reason", "it loops", "--yes")
        c.must("RevokeCarrier", {"carrier": survivor["id"], "reason": "it loops", "waitMs": 8000})
        incident = c.must("ListIncidents", {"contains": "it loops"})["incidents"][0]["id"]
        ran = c.cli(
            "permit", "amend", "--incident-id", incident, "--outcome", "failed", "--note", "none landed", "--yes"
        )
        again = c.cli("root", "reauthorize", "--incident-id", incident, "--yes")
        print(ran.stderr + ran.stdout + again.stderr)
        revived = c.call("GetRoot", {"root": "old", "epoch": 2})[0] is None
        verdict = c.certificate("old")["verdict"]
        return verdict != "indeterminate" or revived, (
            f"amend exits {ran.returncode} and the stranger's root is {verdict}; "
            f"reauthorize exits {again.returncode} and that root has {'a' if revived else 'no'} new epoch"
        )


main(scene)
