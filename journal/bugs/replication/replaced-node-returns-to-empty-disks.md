# A replaced node returns to empty disks, and the group forgets

Status: open.

**Found by** reading. test/cases/disks/replaced-node-returns-to-empty-disks.py shows a confirmed effect that is committed again.

**Cause.** C is silent, and [repair](../../repair-without-a-person.md) moves its replica to D. A and B then lose their disks, and so start from the map in their settings, which names A, B and C.
C returns, and has never heard of the move. All three have answered each other, none names D, and they serve C's old log.
Before repair, a move past a silent member needed an operator's word that it was gone for good.

It takes the loss of most members' disks, and that none of the three hears of the newer map before their polls end. In the one run with the authority up, they heard in time, and waited for D.

| option | why not |
|---|---|
| An empty replica waits until the control group has confirmed its node's map | Not built. It would cover the sinks. The control group cannot wait for itself, and an old disk does not look empty |
| One copy among empty disks needs a vouch | Not built. It would cover every group, but two lost disks of three, which now heal by themselves, would need a person |

No rule does both. Had D never been added, and A and B lost their disks just after C fell silent, the three would have the same disks and hear the same messages, and C's log would be whole.

**So repair is off by default,** though it was built to be on. A cluster with default settings then keeps the promise of earlier releases, that one whole disk loses nothing.
One rule is still to try: after a start on mostly empty disks, also wait for every node that repair could have chosen. It would miss only a node that none of the three has heard of.

**Remedy.** Run `node remove` for a node that repair has replaced, and erase its disk, or let it return while the cluster runs.
