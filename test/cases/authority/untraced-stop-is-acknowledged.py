# mark: fixed
"""Under 0.6.0 a planner and a far descendant are rebound to `next`, and a root in their line leaves for the archive.
After the upgrade the planner is stopped while the store is down. The stop must cut the planner, must not be
acknowledged while the descendant acts, and must finish by itself. --control keeps the store up."""

import os
import sys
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

        CONTROL or point(mount, os.devnull)
        stop = c.call("RevokeCarrier", {"carrier": planner["id"], "reason": "it loops", "waitMs": 20000})[0]
        need(stop in (None, "OUTCOME_UNKNOWN"), f"RevokeCarrier: {stop}")
        names = (f"job-{n}" for n in range(10**6))
        is_cut = lambda carrier: c.try_spawn(carrier, next(names))[0] == "REVOKED"
        if not until(lambda: is_cut(planner), 30):
            return True, "the planner is not cut while the store is down"
        if not stop and not is_cut(payer):
            return True, "the stop is acknowledged, and the descendant goes on"
        if "--bundle" in sys.argv and until(lambda: bundle_is_whole(c), 30) and not is_cut(payer):
            return True, f"the stop is {stop} and the descendant goes on, but the incident's bundle verifies as whole"
        point(mount, objects)
        if not until(lambda: is_cut(payer), 60):
            return True, "the store is back, and the stop has not taken the descendant"
        done = until(lambda: c.stop(planner)[0] is None, 60)
        incident = c.must("ListIncidents", {"contains": "it loops"})["incidents"][0]["id"]
        done = done and until(lambda: c.cli("incident", "show", incident).returncode == 0, 60)
        return not done, f"the stop was {stop or 'acknowledged'}, took the descendant, and ended: {bool(done)}"


def scene():
    with tempfile.TemporaryDirectory() as folder:
        return scene_in(folder)


main(scene)
