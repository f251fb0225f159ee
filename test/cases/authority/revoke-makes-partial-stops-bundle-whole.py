# mark: fixed
"""A stop is partial, since the store is down, and its untraced descendant has an open call. The operator revokes the
root for another reason, and then bundles the stop's incident. --control keeps the store up."""

import os
import tempfile

from corerig import CONTROL, Cluster, main, need, until


def point(link, target):
    os.symlink(target, link + ".next")
    os.replace(link + ".next", link)


def has_left(c, root):
    preview = c.must("Revoke", {"roots": [{"root": root, "epoch": 1}, {"root": "next", "epoch": 1}], "dryRun": True})
    return any(state.get("brief") for state in preview["revocations"])


def bundle_is_whole(c):
    incident = c.must("ListIncidents", {"contains": "it loops"})["incidents"][0]["id"]
    c.cli("bundle", "--incident-id", incident, "--out", "incident.zip")
    return c.cli("verify", "incident.zip", "--trust", c.trust).returncode == 0


def shows_abandoned_call(c):
    incident = c.must("ListIncidents", {"contains": "it loops"})["incidents"][0]["id"]
    shown = c.must("GetIncident", {"id": incident})
    states = shown["revocations"] + shown.get("endedFirst", [])
    return all(s["state"] == "forced" for s in states) and any(s.get("indeterminate") for s in states)


def scene_in(folder):
    objects, mount = folder + "/objects", folder + "/archive"
    os.mkdir(objects)
    point(mount, objects)
    c = Cluster(archive={"location": mount, "afterMs": 500})
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]
    with c:
        planner = c.spawn(c.root("run"), "planner")
        line = c.spawn(planner, "agent")
        for root in ("gone", "aside"):
            c.root(root)
            need(c.rebind(line, root)[0] is None, "a rebind failed")
            line = c.spawn(c.spawn(line, "helper"), "agent")
        payer = line
        c.root("next")
        c.must("Rebind", {"carriers": [planner["id"], payer["id"]], "toRoot": "next", "toEpoch": 1})
        for root in ("run", "gone", "aside"):
            need(c.revoke(root)[0] is None, "a revoke was not acknowledged")
        need(until(lambda: has_left(c, "gone"), 60), "the root did not leave")
        c.upgrade_from_version_6(new)
        version = lambda node: c.must("Cluster/GetMap", {}, node=node)["map"]["clusterVersion"]
        need(until(lambda: all(version(n) >= 7 for n in c.urls), 40), "the version did not rise")
        until(lambda: False, 2)  # The shards follow the control group.

        why, admitted = c.admit(payer)
        need(why is None, "Admit failed")
        CONTROL or point(mount, os.devnull)
        c.once("RevokeCarrier", {"carrier": planner["id"], "reason": "it loops", "waitMs": 2000})
        until(lambda: False, 2)
        need(c.revoke("next", wait_ms=500)[0] == "PENDING", "the revoke should wait for the permit")
        need(c.stop(planner, wait_ms=500)[0] == "PENDING", "the stop should wait for the permit")
        if bundle_is_whole(c):
            return True, "the stop is pending, and its incident's bundle verifies as whole and quiescent"
        c.must("AbandonPermits", {"permits": [admitted["permit"]], "note": "its worker is gone"})
        told = until(lambda: shows_abandoned_call(c), 60)
        return not told, f"the call is abandoned, and the stop's incident shows it: {bool(told)}"


def scene():
    with tempfile.TemporaryDirectory() as folder:
        return scene_in(folder)


main(scene)
