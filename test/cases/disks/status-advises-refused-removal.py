# mark: by-hand
"""Two members of a group of five die, and its one spare takes the place of one. If `status` then advises the removal
of that node, the removal must be taken. --control kills only one member."""

from disks import *

machines = [{"host": f"127.0.0.{i}", "zone": f"zone-{i}"} for i in range(1, 7)]
with Cluster(machines=machines, replicas=5, authorityNodes=5, sinkNodes=6) as c:
    c.must_run("node", "repair", "on", "--after", "3s")
    until(lambda: c.group().get("standbys"), "the group has no standby")
    time.sleep(5)
    members = c.group()["members"]
    c.kill(*members[: 1 if CONTROL else 2])
    until(lambda: set(members) - set(c.group()["members"]), "repair moved no replica")
    (gone,) = set(members) - set(c.group()["members"])
    until(lambda: not c.group()["moving"], "the spare did not become a voter")
    said = c.run("status")[1]
    advised = f"`rootfence node remove {gone}`" in said
    code, refusal = c.run("node", "remove", gone)
    advised or not code or f"moving off {gone}" in said or give_up("status is silent about the move: " + said)
    finish([f"status advises a removal, which gets: {refusal}"] * (advised and code != 0), "status says:\n" + said)
