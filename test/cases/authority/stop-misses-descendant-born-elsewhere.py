# mark: fixed
"""A sub-agent works under a second root for a while. What it spawned there is moved on, and that root is revoked.

Then the sub-agent's parent is stopped. --control spawns the same carriers before the sub-agent's rebind.
"""

import json

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        planner = c.spawn(c.root("run"), "planner")
        agent = c.spawn(planner, "agent")
        c.root("interim")
        c.root("other")
        if not CONTROL:
            need(c.rebind(agent, "interim")[0] is None, "a rebind failed")
        child, away = c.spawn(agent, "child"), c.spawn(agent, "away")
        grandchild = c.spawn(c.spawn(agent, "middle"), "grandchild")
        for carrier, root in ((agent, "interim"), (child, "run"), (grandchild, "run"), (away, "other")):
            need(c.rebind(carrier, root)[0] is None, "a rebind failed")
        need(c.revoke("interim")[0] is None, "the revoke was not acknowledged")

        ran = c.cli("revoke", "--carrier", planner["id"], "--reason", "it loops", "--yes", "--out", "evidence")
        print(ran.stderr + ran.stdout)
        if ran.returncode != 0:
            return False, "the stop was not acknowledged"
        stops = c.must("RevokeCarrier", {"carrier": planner["id"]})["revocations"]
        certificates = [c.certificate(s["root"], s["epoch"]) for s in stops]
        said, wrong = ran.stdout + json.dumps(certificates), []
        for name, carrier in (("child", child), ("grandchild", grandchild), ("away", away)):
            why, answer = c.commit(carrier)
            need(why in (None, "REVOKED"), f"Commit: {why}")
            # Of a carrier under another root, the report may also say that it could not find out.
            excused = name == "away" and ("did not say" in ran.stdout or "interim" in ran.stdout and not CONTROL)
            if why is None and carrier["id"] not in said and not excused:
                wrong.append(f"{name} ({carrier['id']}) committed under {answer['receipt']['root']}")
        if not wrong:
            return False, "each descendant was stopped, or is named as one that goes on"
        verdict = certificates[0]["verdict"]
        return True, f"the stop is acknowledged and {verdict}, and names none of these: " + "; ".join(wrong)


main(scene)
