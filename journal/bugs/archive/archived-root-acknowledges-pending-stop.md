# A descendant made its effect after a pending stop was called acknowledged

Status: fixed.

**Found by** a tester of recorded histories. The stop released the rebound carrier, which let its birth root leave for the archive. The next repeat succeeded, and the child's effect landed afterwards.

**Cause and fix.** [The stop was answered from a tombstone](../archive/pending-stop-turns-acknowledged.md), and now recalls the whole record. That entry has the cost.

**Test.** [The case](../../../test/cases/record/archived-root-acknowledges-pending-stop.py).
