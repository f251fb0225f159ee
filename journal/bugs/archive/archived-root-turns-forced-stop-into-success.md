# A forced stop turned into a success with no indeterminate carrier

Status: fixed.

**Found by** a tester of recorded histories. Repeats of one `RevokeCarrier` named other revocations than the first answer had, and one that was `FORCED` succeeded once the birth root was archived.

**Cause and fix.** [The stop was answered from a tombstone](../archive/pending-stop-turns-acknowledged.md), and now recalls the whole record. That entry has the cost.

**Test.** [The case](../../../test/cases/record/archived-root-turns-forced-stop-into-success.py).
