# A node that crashes while another is down waits for it

Status: fixed in part.

**Found by** reading. With A down, B is killed and started again on its own disk. The group stops until A is back or an operator vouches: test/cases/disks/second-crash-waits-for-a-person.py.

**No fix covers every such case, if an old disk must never give a wrong answer.** Take two histories, in which C has entries up to 6.

1. B has entries up to 6. A dies. B is killed, and starts again.
2. B's disk is copied at entry 6. A leads, and is cut off from C. A and B commit entry 7, a revoke, which is acknowledged. A dies. B is killed, and starts on the copy.

B's disk, C's memory and every message between the two can be the same in both. So if B joins in the first, it joins in the second, where B and C elect a leader without the revoke.

C may have seen B follow a later leader than A, as in the script. That leaves the doubt as it is: A may have come back, out of C's reach, and won an election with B. B's copy then lacks that vote too.
A [farewell](../../farewell.md) escapes this only because B promises C, before it stops, to do nothing more. A node that is killed promises nothing.

| option | why not |
|---|---|
| B tells C of each vote and acknowledgement first | Every commit would need all three members |
| B promises C to ignore A until further notice, once A has been silent | Not built. It is a farewell that stands while B runs, and would cover an A that has long been down. But only C could release B, so if C dies and A was only cut off, the group stops where it now goes on |

**Fixed for a process that is only killed.** The machine's memory tells the two histories apart: see [keepsakes](../../keepsakes.md). Five replicas get past it with [a pass](../../a-pass-from-the-leader.md).

**Open after a reboot,** in a group of three that [repair](../../repair-without-a-person.md) has not yet made whole. The script now shows that. Start the other node, or vouch.
