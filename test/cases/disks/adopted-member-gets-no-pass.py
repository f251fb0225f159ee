# mark: fixed
"""A cluster of 0.6.0 has five replicas of each group. It is adopted, except for one sink, so its map stays at version 6.
One authority node is then lost, and another loses power. That node must join its groups again, as it did under 0.6.0.

--control adopts the last sink too."""

from disks import *

new = os.environ["ROOTFENCE"]
os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_0_6") or give_up("set ROOTFENCE_0_6 to release 0.6.0")
with Cluster(replicas=5, machines=[{"host": f"127.0.0.{i}"} for i in range(1, 6)]) as c:
    until(lambda: "version is 6" in c.run("status")[1], "the cluster is not at version 6")
    c.stop(*c.names)
    c.program = new
    adopted = c.names if CONTROL else c.authorities + c.sinks[1:]
    for name in adopted:
        c.must_run("adopt", "--config", c.node[name]["config"])
    c.start(*adopted)
    c.ready(*c.authorities, leaders=True) or give_up("the authority does not serve")
    c.carrier("run", ["tickets"])
    version = f"version is {8 if CONTROL else 6}"
    until(lambda: version in c.run("status")[1], f"status does not say that the {version}")
    lost, restarted = c.authorities[:2]
    c.kill(lost, restarted)
    c.reboot(restarted)
    c.start(restarted)
    finish([] if c.ready(restarted, seconds=90) else [c.readyz(restarted)[1]], "the node has joined its groups")
