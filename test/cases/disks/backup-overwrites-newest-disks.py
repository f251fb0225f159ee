# mark: by-hand
"""All three sinks were put back from a backup, which then took work. The operator sees the mistake, and puts the newest
disks back on the two followers while the leader runs on. Those disks are the only copy of ten confirmed effects, so they must
neither be overwritten nor follow that leader. At the end all three are stopped, and the third is emptied, as a fork's error says.

By default the backup has taken so much that it sends a snapshot. With --same-terms it has taken little, and the histories are spliced.
--control stops the third before the newest disks start."""

import concurrent.futures

from disks import *

with Cluster() as c:
    token = c.carrier("run", ["tickets"])
    c.receipt(token, "before")
    time.sleep(3)
    c.kill(*c.sinks)
    c.back_up("old", *c.sinks)
    c.start(*c.sinks)
    receipts = [c.receipt(token, f"key-{i}") for i in range(10)]
    time.sleep(1)
    c.kill(*c.sinks)
    c.back_up("newest", *c.sinks)

    c.put_back("old", *c.sinks)
    c.reboot(*c.sinks)
    c.start(*c.sinks)
    if not c.ready(*c.sinks, leaders=True, seconds=10):  # A release may notice the copies, and ask.
        for name in c.sinks:
            c.run("node", "vouch", name, "--note", "believed to be the newest")
    for i in range(30):
        c.receipt(token, f"other-{i}")
    if "--same-terms" not in sys.argv:
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda _: c.commit(token, os.urandom(100).hex()), range(12000)))
        time.sleep(40)  # A checkpoint trims the log.
        c.receipt(token, "other")
        time.sleep(2)
    third = until(lambda: c.group()["leader"], "no leader")
    two = [n for n in c.sinks if n != third]
    c.kill(*two)
    c.put_back("newest", *two)
    harm = []
    if not CONTROL:
        c.start(*two)
        time.sleep(6)
        reason, replay = c.commit(token, "key-9", 5)
        if not reason and replay["receipt"] != receipts[9]:
            harm.append(f"beside two newest disks a confirmed key acted again, and `status` exits {c.run('status')[0]}")
        time.sleep(1)
        print("running:", [n for n in c.sinks if c.up(n)])
    c.kill(*c.sinks)
    c.empty(third)
    c.start(*c.sinks)
    if not c.ready(*c.sinks, leaders=True, seconds=10):  # The newest disks are copies too.
        c.must_run("node", "vouch", two[0], "--note", "the newest")
    rows = c.ledger("run", 30) or give_up("no ledger")
    if lost := sum(r not in rows for r in receipts):
        harm.append(f"{lost} of 10 confirmed effects are gone from the newest disks")
    elif spliced := sum(r["key"].startswith("other") for r in rows):
        harm.append(f"the newest disks now have {spliced} of the backup's 30 effects after their own")
    finish(harm, "the newest disks kept their history")
