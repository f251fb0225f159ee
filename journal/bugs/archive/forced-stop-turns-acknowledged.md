# A forced stop was acknowledged once its birth root was archived

Status: fixed.

**Found by** a tester of the archive. A rebound carrier had an abandoned call under its new root. Its stop was `FORCED`, and succeeded after the birth root had left the nodes.

**Cause and fix.** [The stop was answered from a tombstone](../archive/pending-stop-turns-acknowledged.md), and now recalls the whole record. That entry has the cost.

**Test.** [The case](../../../test/cases/archive/forced-stop-turns-acknowledged.py).
