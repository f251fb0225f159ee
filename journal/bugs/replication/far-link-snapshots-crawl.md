# On a far link, a snapshot's chunks shrank to their least

Status: fixed in part.

**Found by** a tester of disks, in the fix for [slow links](slow-link-snapshots.md). With a round trip of 360 ms, 40 MB took 53 s, where they had taken 7.

**Cause.** A chunk's time included the round trip, so above a third of a second every chunk seemed too large.

**Fix.** The time of the empty offer is taken off.

**Test.** `TestChunksGrowOnAFarLink`.

**Not covered.** No more than two thirds of a second are taken off, so chunks still shrink if a round trip takes a whole second. Elections do not work there either.
