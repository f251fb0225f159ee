# mark: fixed
"""Midway through an upgrade, the sinks run the new release and the authority 0.6.0. The sinks are stopped cleanly, the
leader last, while an agent calls. Only that node's directory is moved to a new volume, and all are started. Two members
have their originals, so the group must serve. --control upgrades the authority too."""

import threading

from disks import *

new = os.environ["ROOTFENCE"]
os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_0_6") or give_up("set ROOTFENCE_0_6 to release 0.6.0")
with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    until(lambda: "version is 6" in c.run("status")[1], "the cluster is not at version 6")
    sinks = [name for name in c.names if not name.startswith("authority")]
    c.program = new
    for name in c.names if CONTROL else sinks:
        c.stop(name)
        c.start(name)
        c.ready(*c.names, leaders=True) or give_up("a node is not ready")
    CONTROL and until(lambda: "version is 7" in c.run("status")[1], "the version did not rise")
    time.sleep(3)
    c.receipt(token, "before")
    leader = until(lambda: c.group().get("leader"), "no leader")
    c.stop(*(name for name in sinks if name != leader))
    calls = [threading.Thread(target=c.commit, args=(token, f"during-{i}", 1)) for i in range(12)]
    [call.start() for call in calls]
    time.sleep(0.3)
    c.stop(leader)
    [call.join() for call in calls]
    c.back_up("volume", leader)
    c.put_back("volume", leader)
    c.start(*sinks)
    reason = c.commit(token, "after", 20)[0]
    reason and print(c.run("status")[1])
    finish([f"20 s after the start an effect gets {reason}"] * bool(reason), "the group serves")
