# After an accepted loss, a partition refused all effects for good

Status: fixed.

**Found by** a tester of `node vouch --accept-loss`. The surviving sink had missed a revoke. Every effect got `STALE_VIEW`, and new revokes stayed pending.

**Cause.** The shard had dropped the items of its feed that the partition once applied, so nothing could fill the gap.

**Fix.** The flag is removed. [A related entry](accepted-loss-skips-cuts.md) has the reasons and the cost.

**Test.** test/cases/disks/accepted-loss-stops-partition.py.
