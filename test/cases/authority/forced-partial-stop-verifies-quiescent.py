# mark: fixed
"""A stop is partial, since the store is down, and its untraced descendant has an open call. The store returns, the whole
stop follows, and a person abandons the call. No certificate of that carrier "and its descendants" may then verify as
quiescent. --control keeps the store up."""

import os
import tempfile

from corerig import CONTROL, Cluster, main, need, until


def point(link, target):
    os.symlink(target, link + ".next")
    os.replace(link + ".next", link)


def has_left(c, root):
    preview = c.must("Revoke", {"roots": [{"root": root, "epoch": 1}, {"root": "next", "epoch": 1}], "dryRun": True})
    return any(state.get("brief") for state in preview["revocations"])


def stops_if_final(c):
    incident = c.must("ListIncidents", {"contains": "it loops"})["incidents"][0]["id"]
    stops = [s for s in c.must("GetIncident", {"id": incident})["revocations"] if s["stop"]["root"] == "next"]
    return all(s["state"] == "forced" for s in stops) and [s["root"] for s in stops]


def verify(c, stop):
    fetch = lambda: c.cli("certificate", stop, "--json").stdout
    return c.cli("verify", c.write("stop.json", until(fetch, 30)), "--trust", c.trust)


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
        point(mount, objects)
        asks = lambda: c.once("RevokeCarrier", {"carrier": planner["id"], "reason": "it loops", "waitMs": 200})[0]
        need(until(lambda: asks() == "PENDING", 60), "the whole stop should wait for the permit")
        c.must("AbandonPermits", {"permits": [admitted["permit"]], "note": "its worker is gone"})
        stops = until(lambda: stops_if_final(c), 60)
        need(stops, "the stops were not forced")
        verdicts = [verify(c, stop) for stop in stops]
        need(all(v.returncode in (0, 3) for v in verdicts), f"a certificate is invalid: {verdicts}")
        for v in verdicts:
            if v.returncode == 0:
                return True, "a descendant's call may still land, and verify exits 0: " + " ".join(v.stdout.split())
        return False, f"none of the {len(stops)} certificates is quiescent"


def scene():
    with tempfile.TemporaryDirectory() as folder:
        return scene_in(folder)


main(scene)
