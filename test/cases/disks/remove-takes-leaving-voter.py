# mark: fixed
"""A replica has moved from sink-0 to sink-3, and is on its way to sink-4 when the sinks lose power. sink-3 still votes, and has
everything. sink-1 returns on a backup from before the first move, and sink-2 empty. Repair is on, so they wait for sink-3.
The operator goes on with the plan, and runs `node remove sink-3`. That must be refused, since sink-3 holds a replica.

--control brings sink-1 back on its own disk."""

import glob

from links import Links

from disks import *
from patience import PATIENCE

links = Links()
with Cluster(before_bootstrap=links.attach, machines=ZONES) as c:
    for i in 3, 4:
        c.must_run("node", "add", f"sink-{i}", "--like", "sink-0", "--host", f"127.0.0.{i + 1}", "--zone", "zone-1")
    c.reload()
    links.attach(c, "sink-3", "sink-4")
    c.start("sink-3", "sink-4")
    token = c.carrier("run", ["tickets"])
    for i in range(2500):  # So that a snapshot takes a while.
        c.receipt(token, os.urandom(60).hex())
    c.stop("sink-1")
    c.back_up("backup", "sink-1")
    c.start("sink-1")
    c.ready(*c.names, leaders=True) or give_up("sink-1 did not come back")
    c.must_run("node", "move", "tickets.0", "--from", "sink-0", "--to", "sink-3")
    until(lambda: not glob.glob(c.data("sink-0", "stores", "*")), "sink-0 kept its replica")
    receipts = [c.receipt(token, f"key-{i}") for i in range(10)]
    links.slow("sink-4", 20_000)
    c.begin("node", "move", "tickets.0", "--from", "sink-3", "--to", "sink-4")
    until(lambda: c.group()["moving"], "the second move did not begin")
    time.sleep(5)
    keeper = next(r for r in c.group()["replicas"] if r["node"] == "sink-3")
    keeper["ready"] and "sink-3" in keeper["voters"] or give_up("sink-3 is no voter, or has not caught up")

    c.end_command()
    c.kill(*c.sinks)
    c.reboot(*c.sinks)
    links.restore_speed()
    if not CONTROL:
        c.put_back("backup", "sink-1")
    c.empty("sink-2")
    c.start("sink-0", "sink-1", "sink-2", "sink-4")
    c.commit(token, "probe", 8)[0] or give_up("the group did not wait for sink-3 even before the removal")
    code, said = c.run("node", "remove", "sink-3")
    if code:
        c.start("sink-3")
    rows = c.ledger("run", PATIENCE)
    harm = ["`node remove` took a node that still votes"] * (code == 0)
    rows or harm or give_up("no ledger")
    if lost := rows and sum(r not in rows for r in receipts):
        harm.append(f"{lost} of 10 confirmed effects are not in the ledger")
    finish(harm, "nothing was lost, and the removal was refused: " + said.strip())
