# mark: fixed
"""Every node's files are put back from a backup with an ordinary copy, on machines that have not rebooted. Each node could
tell: its directory is new, and its keepsake is ahead of its disk. A root whose revoke was acknowledged must not act again.

--control restarts the nodes on their own files."""

from disks import *

with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    time.sleep(4)
    c.stop(*c.names)
    c.back_up("backup", *c.names)
    c.start(*c.names)
    c.receipt(token, "first")
    c.revoke("run")[0] is None or give_up("the revoke was not acknowledged")
    (c.stop if "--clean-stop" in sys.argv else c.kill)(*c.names)
    if not CONTROL:
        c.put_back("backup", *c.names)
    c.start(*c.names)
    reason = c.commit(token, "late", 20)[0]
    time.sleep(2)
    status = c.run("status")[0]
    finish(
        [f"an effect was committed after the acknowledged revoke, and `status` exits {status}"] * (not reason),
        f"an effect after the revoke gets {reason}",
    )
