# mark: fixed
"""Sink-0 is killed, and its disk is copied to another machine, where it starts. sink-2 is cut off, so the operator vouches
for that disk, truthfully. sink-0 and sink-1 confirm ten effects, and then both their machines lose power. sink-0 is started on
its first machine again, on the disk that it left there. It must wait for sink-1, which has everything.

--control reboots the first machine."""

from links import Links

from disks import *

links = Links()
with Cluster(before_bootstrap=links.attach) as c:
    token = c.carrier("run", ["tickets"])
    time.sleep(4)
    c.receipt(token, "before")
    time.sleep(1)
    links.cut("sink-2", *c.names)
    c.kill("sink-0")
    c.back_up("first-machine", "sink-0")
    first_memory = c.env["sink-0"]
    c.reboot("sink-0")
    c.start("sink-0")
    time.sleep(3)
    vouch = ["node", "vouch", "sink-0", "--note", "its current disk, on another machine"]
    if c.run(*vouch)[0]:  # The operator does what the refusal asks for.
        c.kill("sink-2")
        c.must_run(*vouch, "--stopped", "sink-2")
        c.start("sink-2")
    receipts = [c.receipt(token, f"key-{i}") for i in range(10)]

    c.kill("sink-0", "sink-1")
    c.reboot("sink-0", "sink-1")
    c.put_back("first-machine", "sink-0")
    if not CONTROL:
        c.env["sink-0"] = first_memory
    links.mend()
    c.start("sink-0")
    harm = []
    reason, replay = c.commit(token, "key-9", seconds=15)
    if not reason and replay["receipt"] != receipts[9]:
        harm.append(f"a confirmed key acted again ({receipts[9]['id']}, then {replay['receipt']['id']})")
    c.start("sink-1")
    time.sleep(5)
    rows = c.ledger("run", 30) or give_up("no ledger")
    if lost := sum(r not in rows for r in receipts):
        harm.append(f"{lost} of 10 confirmed effects are not in the ledger")
    print("sink-1 runs" if c.up("sink-1") else "sink-1 has exited: " + c.log("sink-1").splitlines()[-1])
    finish(harm, f"nothing was lost, and while sink-1 was away a replay got {reason or 'its first answer'}")
