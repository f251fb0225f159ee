# A member that stayed up, and lagged, let two rolled-back members skip the check

Status: fixed in part.

**Found by** reading, while fixing [the staggered rollback](staggered-rollback.md), and shown on real processes. One machine was paused across a revoke, and the two others
were put back from a backup. With the store down, a payment of the revoked root committed.

**Cause.** A member that had never restarted was believed. But a majority can commit without it, and then forget.

**Fix.** A replica counts the voters that have restarted since it last heard a cleared leader, or led a cleared follower. Once those are a majority, it is suspect again,
and steps down if it leads. It has counted each before it answers that one's poll, so none can join first.

**Cost.** If two of three members restart together, the group now waits for the store or a vouch, as it did after all three. A rolling restart does not.

**Test.** "two are rolled back, and the third has been cut off" in `TestRollbackScripts`. The mutant `LAGGING_MEMBER_CLEARS` is the old code. The Spin model has no lagging member.

**Not covered.** The count starts again when the replica hears a cleared leader, although it may still lack that leader's newest entries. So the check is skipped if one member
is rolled back, the lagging one then hears the leader, and the leader is rolled back before either has caught up. No voter has then kept all that was committed, which the promises assume.
