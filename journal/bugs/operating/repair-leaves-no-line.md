# A repair left no line in the log

Status: fixed.

**Found by** a reader of [a long run's logs](../../a-record-through-edges.md). The audit log had the repair, and no node's log did.

**Cause.** The line was written when the proposal was answered, and this one had ended as `OUTCOME_UNKNOWN`.

**Fix.** Each member of the control group compares the maps that it gets, and logs every change of a group's members. The warning about a failed proposal no longer says that nothing has changed.

**Cost.** A move is logged on each of those members.

**Test.** `TestAMoveIsLoggedFromTheMapsAlone`.
