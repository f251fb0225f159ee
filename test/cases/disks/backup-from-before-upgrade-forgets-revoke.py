# mark: fixed
"""Every node's files are put back from a backup that was made before the upgrade from $ROOTFENCE_0_6 (0.6.0). Each node logs
that its directory is a copy and needs an original or a vouch. The group must then stay down, and not forget a revoke.

--control makes the backup after the upgrade."""

import subprocess

from disks import *


def adopt_and_start(c):
    for name in c.names:
        subprocess.run([c.program, "adopt", "--config", c.node[name]["config"]], check=True)
    c.start(*c.names)


new = os.environ["ROOTFENCE"]
os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_0_6") or give_up("set ROOTFENCE_0_6 to release 0.6.0")
with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    until(lambda: "version is 6" in c.run("status")[1], "the cluster is not at version 6")
    time.sleep(1)
    c.program = new
    for label in "before", "after":
        c.stop(*c.names)
        c.back_up(label, *c.names)
        adopt_and_start(c)
        until(lambda: "version is 8" in c.run("status")[1], "the version did not rise")
        c.receipt(token, label)
        time.sleep(2)
    c.revoke("run")[0] is None or give_up("the revoke was not acknowledged")
    c.stop(*c.names)
    c.put_back("after" if CONTROL else "before", *c.names)
    adopt_and_start(c)
    reason = c.commit(token, "late", 10)[0]
    noticed = sum("directory is a copy" in c.log(name) for name in c.names)
    finish(
        [f"{noticed} nodes noticed the copy, and an effect was committed after the acknowledged revoke"] * (not reason),
        f"an effect after the revoke gets {reason}",
    )
