# mark: fixed
"""`verify` does not exit 0 for a bundle that has two of an incident's three roots.

Release 0.5.0 ($ROOTFENCE_0_5) makes the bundle. --control has this release make it.
"""

import os
import subprocess

from rig import CONTROL, Cluster, main, need


def scene():
    c = Cluster()
    verifier, c.program = c.program, c.program if CONTROL else os.environ["ROOTFENCE_0_5"]
    with c:
        for i in range(3):
            c.agent(f"run-{i}", labels={"team": "billing"})
        c.ok("revoke", "--label", "team=billing", "--reason", "leaked key", "--yes")
        c.ok("bundle", "run-0", "run-1", "--out", "part.zip")
        command = [verifier, "verify", os.path.join(c.dir, "part.zip"), "--trust", c.info["trustFile"]]
        ran = subprocess.run(command, capture_output=True, text=True, timeout=60)
        need(ran.returncode in (0, 3), f"verify: {ran}")
        print(ran.stdout)
    return ran.returncode == 0, f"verify exits {ran.returncode} for two of the incident's three roots"


main(scene)
