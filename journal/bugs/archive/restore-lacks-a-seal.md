# After a restore, `verify --seals` failed for a root that was sealing

Status: fixed.

**Found by** a tester of disks and backups. The restored cluster signed a chain of seals that its own verifier refused.

**Cause.** A seal's digest covers which of its carriers had finished or were stopped. The archive's note of the seal lacked both sets, so a restore certified the seal with another digest than the next link named. The first guess was that the seal's members were missing, but those were noted.

**Fix.** From version 7, a seal's note has both sets. A seal that was lost places its carriers as indeterminate, and the verifier accepts that only under a root whose own certificate is incomplete, and so claims no quiescence.
A second reader found that `verify` then still printed that the seals "settle every sealed carrier". For such a root it now says that they list them, and that some may be indeterminate.

**Cost.** Each seal's note is larger by the ordinals of its carriers.

**Test.** test/cases/disks/restore-lacks-a-seal.py, and `TestALostRootsSealsAreNotSaidToSettleItsCarriers`.
