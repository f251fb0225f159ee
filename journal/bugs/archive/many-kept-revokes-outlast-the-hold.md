# Roots act before their kept revokes when many were kept, although no shard is down

Status: fixed in part.

**Found by** a tester of the core. The authority restarted while the archive's store was down, and kept the revokes of 2,000 roots of one shard, one call for each. Its nodes were 200 ms apart. When the store came back, the last roots that were revoked all committed payments.
Every node was up, and no leader changed. docs/archive.md says that shards hold their roots back until the kept cuts are made, unless a shard is down or its leader has restarted. The revokes had got `OUTCOME_UNKNOWN`, so no acknowledgement was false.

**Cause.** `makeKeptCuts` in internal/core/control/keptcuts.go ends the hold `keptCutPatience`, 5 s, after it began, and not after 5 s of a shard's silence. A shard that answers every cut is given up on all the same.
Each kept call is a cut of its own, and a shard gets 64 at a time, so the hold covers about 320 cuts for each shard, divided by a cut's time in seconds. The list may have 65,536 roots. Each finished cut also copies the whole list.
On a crowded machine with no delay on the links, 5,000 kept revokes in four shards took 3 s of the 5. Keeping them slows down too: in one run there, the first 2,500 calls took 5 s, the second 14 s, the third 29 s and the fourth 97 s.

Release 0.6.0 keeps no revoke, and promises none.

**Fix.** Each cut that [was kept before the hold began](new-revokes-prolong-wait-for-down-shard.md) begins the 5 s anew when it is made, so the hold ends with the last cut, or after 5 s in which no shard has taken one.

[Thousands that are kept after the store's return](late-kept-revokes-outlast-the-hold.md) can still outlast it.

**Cost.** Every root waits until all kept cuts are made. In the case that took 16 s.

**Test.** `TestAShardThatAnswersProlongsTheWaitUntilItsLastCut`, and [the case](../../../test/cases/disks/many-kept-revokes-outlast-the-hold.py), which is run by hand because of its load.
