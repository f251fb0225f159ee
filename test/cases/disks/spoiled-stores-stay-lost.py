# mark: fixed
"""Under release 0.7.0 (ROOTFENCE_0_7), a sync of the MANIFEST fails at every member of a partition. That release then
sets all three stores aside. This program must bring the partition back, with every confirmed effect.

--control lets the syncs succeed, and kills the nodes just after them."""

from manifests import *

STORE = "group-3"  # tickets.0

c = Cluster()
new, c.program = c.program, os.environ.get("ROOTFENCE_0_7") or give_up("set ROOTFENCE_0_7")
with c:
    token, receipts = c.carrier("run", ["tickets"]), []

    def commit(n: int) -> None:
        reason, reply = c.commit(token, f"k{n}", 1)
        reason or receipts.append(reply["receipt"])

    receipts.append(c.receipt(token, "first"))
    with trickle(commit):
        fail_next_sync(c, c.sinks, STORE)
    c.start(*c.sinks)
    settled = lambda: any(harm(c, name) for name in c.sinks) or c.ready(*c.sinks, seconds=1)
    until(settled, "the sinks did not start")
    print("0.7.0 says:", [harm(c, name) for name in c.sinks])
    c.stop(*c.sinks)
    for name in c.sinks:
        os.remove(f"{c.dir}/{name}.log")
    c.program = new
    c.start(*c.sinks)
    until(settled, "the sinks did not start")
    harms = [found for name in c.sinks if (found := harm(c, name))]
    if not harms:
        receipts.append(c.receipt(token, "last"))
        rows = c.ledger("run", PATIENCE) or give_up("the ledger cannot be read")
        harms = ["a confirmed effect is lost"] * any(receipt not in rows for receipt in receipts)
    mended = sum("a failed sync has left" in c.log(name) for name in c.sinks)
    finish(harms, f"{mended} stores were mended, and all {len(receipts)} effects are there")
