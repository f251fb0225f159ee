# mark: fixed
"""Under 0.6.0 a planner and a far descendant are rebound to `next`. After the upgrade the planner is stopped while
the store is down, and the operator looks at the incident. --control keeps the store up."""

import os
import sys
import tempfile

from corerig import CONTROL, Cluster, main, need, until

BIRTH_LIVES = "--birth-lives" in sys.argv


def point(link, target):
    os.symlink(target, link + ".next")
    os.replace(link + ".next", link)


def has_left(c, root):
    preview = c.must("Revoke", {"roots": [{"root": root, "epoch": 1}, {"root": "next", "epoch": 1}], "dryRun": True})
    return any(state.get("brief") for state in preview["revocations"])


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
        for root in ("gone", "aside") if BIRTH_LIVES else ("run", "gone", "aside"):
            need(c.revoke(root)[0] is None, "a revoke was not acknowledged")
        need(until(lambda: has_left(c, "gone"), 60), "the root did not leave")
        c.upgrade_from_version_6(new)
        version = lambda node: c.must("Cluster/GetMap", {}, node=node)["map"]["clusterVersion"]
        need(until(lambda: all(version(n) >= 7 for n in c.urls), 40), "the version did not rise")
        until(lambda: False, 2)  # The shards follow the control group.

        CONTROL or point(mount, os.devnull)
        c.once("RevokeCarrier", {"carrier": planner["id"], "reason": "it loops", "waitMs": 2000})
        until(lambda: False, 2)
        incident = c.must("ListIncidents", {"contains": "it loops"})["incidents"][0]["id"]
        shown = c.cli("incident", "show", incident).returncode
        again = c.cli("revoke", "--incident-id", incident, "--reason", "it loops", "--yes", "--wait", "2s").returncode
        preview = c.once("RevokeCarrier", {"carrier": planner["id"], "dryRun": True})[1]
        states = {state["state"] for state in preview.get("revocations", [])}
        acts = c.commit(payer)[0] is None
        if BIRTH_LIVES:
            return acts and "acknowledged" in states, f"the stops are {states}, and the descendant commits: {acts}"
        return acts and (0 in (shown, again) or states == {"acknowledged"}), (
            f"`incident show` exits {shown}, `revoke --incident-id` {again}, the preview has {states}, "
            f"and the descendant commits: {acts}"
        )


def scene():
    with tempfile.TemporaryDirectory() as folder:
        return scene_in(folder)


main(scene)
