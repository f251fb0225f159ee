# A trickle of new revokes keeps the whole cluster waiting for as long as one shard is down

Status: fixed.

**Found by** a tester of kept revokes. The cluster waited for the archive, and kept a revoke whose shard then went down. After the store was back, a caller revoked another root of a sound shard every 3 s. A payment under an unrelated root of that sound shard still got `STALE_VIEW` after 25 s, and each new revoke got `OUTCOME_UNKNOWN`. The payment was committed 4 s after the revokes had ended, and without them it was committed 5 s after the store's return. [The archive's page](../../../docs/archive.md#rolled-back-disks) says that a down shard holds up the others for 5 s after their own last cut, but cuts that are asked for after the store's return count too, so the outage of one shard becomes one of all.

**Cause.** `sendKeptCut` moves `waitEnds` 5 s on with each cut that is made. While the wait is prolonged, nodes go on handing new revokes to `keepCut`, and the down shard's cut keeps the list from ever being empty. So the wait ends only after 5 s without a revoke of a new root. Only the cuts that were in the list when the group was cleared need to move the deadline.

0.6.0 does not have it. It came with the change that holds roots back until the last kept cut: with the build before that, the same case commits the payment after 5 s.

**Fix.** Only the cuts that were in the list when the hold began put off its end. So [a flood of later revokes can outlast the hold](late-kept-revokes-outlast-the-hold.md), as it could before either fix. I had made [the earlier fix](many-kept-revokes-outlast-the-hold.md) on the wrong guess that the list only shrinks once the store is back.

**Test.** `TestNewRevokesDoNotProlongTheWaitForAShardThatIsDown`. The case goes by the clock, so it is run by hand. [The case](../../../test/cases/disks/new-revokes-prolong-wait-for-down-shard.py).
