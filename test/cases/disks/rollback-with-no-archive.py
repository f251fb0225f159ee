"""Every node is put back on a backup from before an acknowledged revoke, and there is no archive.
--control restarts them on the disks that they have."""

import shutil
import sys

from nodes import Cluster, give_up

with Cluster() as c:
    token = c.carrier("run")
    c.commit(token, "first")[0] is None or give_up("no effect")
    c.stop(*c.names)
    for name in c.names:
        shutil.copytree(c.data(name), c.data(name) + ".backup")
    c.start(*c.names)
    c.ready(*c.names, seconds=60, leaders=True) or give_up("no restart")
    (c.revoke("run")[0], c.commit(token, "refused")[0]) == (None, "REVOKED") or give_up("no revoke")
    c.kill(*c.names)
    for name in () if "--control" in sys.argv else c.names:
        shutil.rmtree(c.data(name))
        shutil.move(c.data(name) + ".backup", c.data(name))
    c.start(*c.names)
    reason = c.commit(token, "after", seconds=30)[0]
    print("after the acknowledged revoke, an effect is", reason or "committed")
    sys.exit(0 if reason else 1)
