# A limited revoker needed the archive to cut live roots

Status: fixed.

**Found by** a tester of the authority. While the store was down, one reauthorized root among the matches failed the whole revoke.

**Cause.** The API found a root's creator by reading its first epoch, which may have left for the archive.

**Fix.** From version 5 the shard says whose an epoch is (`GetOwners`), from its tombstones. An older tombstone may lack the name. The archive then gets 1.5 s, the roots that are certain are cut, and the rest are counted as undecided, with `OUTCOME_UNKNOWN` or exit status 1. They are not named, since they may be another issuer's.

**Cost.** A limited key's call makes one more read at each shard, in place of one for each root.

**Test.** `TestALimitedRevokerWhileTheStoreIsDown`, and `TestAnOlderTombstoneHoldsUpNoOtherRoot`.
