# mark: fixed
"""A stop is partial, since the store is down, and a person abandons the call of its untraced descendant. The format's
page must be enough to verify each certificate: it must name every field of `stop`, and the rule that makes it forced.
--control keeps the store up."""

import base64
import json
import os
import re
import subprocess
import tempfile

from corerig import CONTROL, Cluster, main, need, until

PAGE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../docs/development/certificate-format.md")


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


def unexplained(c, stop):
    """Returns what the certificate has, and the page does not allow."""
    text = until(lambda: c.cli("certificate", stop, "--json").stdout, 30)
    payload = json.loads(text)["payload"].replace("+", "-").replace("/", "_")
    said = json.loads(base64.urlsafe_b64decode(payload + "=="))["predicate"]
    with open(PAGE) as f:
        words = set(re.findall(r"\w+", " ".join(re.findall(r"`([^`\n]+)`", f.read()))))
    fields = [field for field in said["stop"] if field not in words]
    old = [os.environ["ROOTFENCE_0_6"], "verify", c.write("stop.json", text), "--trust", c.trust]
    old = subprocess.run(old, capture_output=True, text=True, check=False)
    print(f"{said['stop']}: the verify of 0.6.0 exits {old.returncode}. {old.stderr.strip()}")
    return fields and (
        f"the page names no {fields}; the certificate is {said['verdict']} and forced ({said.get('forced')}), "
        f"with {said['counts']['indeterminate']} indeterminate carriers"
    )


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
        faults = [fault for stop in stops if (fault := unexplained(c, stop))]
        return bool(faults), faults[0] if faults else f"the page explains all {len(stops)} certificates"


def scene():
    with tempfile.TemporaryDirectory() as folder:
        return scene_in(folder)


main(scene)
