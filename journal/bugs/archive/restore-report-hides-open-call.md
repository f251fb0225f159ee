# After a restore, a report hid that a rebound carrier's call might still land

Status: fixed.

Found by a tester of the operator's tools. The carrier had a permit open under its new root when the cluster was lost. The first root's report spoke of it as of one that had stopped.

**Cause.** A restore makes a tombstone of every certified root, and a report takes a tombstone to mean that all its carriers have ended with proof.

**Fix.** The note for a restore marks each carrier that is still held, as one with an abandoned permit is marked. It is written again when the last holder lets go.
The mark does not go by open permits, since a restore lacks those of the last seconds.

**Cost.** From version 5, one more note when the last holder lets go of a certified root's carrier.

**Test.** `TestARestoredReportSaysWhoseCallMayStillLand`.
