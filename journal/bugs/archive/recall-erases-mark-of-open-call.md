# A refused call erased a restored root's warning that a call may still land

Status: fixed.

**Found by** a tester of disks and restores. After a launcher had tried to create a restored root again, the report no longer warned of its rebound carrier's call.

**Cause.** The call recalled the epoch, and the archive's older record replaced the tombstone with its marks.

**Fix.** The leader copies the marks into the record before it proposes the recall, so no rule of the log changes. Marks that 0.6.0 erased stay lost.

**Test.** [The case](../../../test/cases/disks/recall-erases-mark-of-open-call.py).
