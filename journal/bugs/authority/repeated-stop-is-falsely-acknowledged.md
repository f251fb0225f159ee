# A repeated stop was acknowledged while a child's call was open

Status: fixed.

**Found by** a tester of the authority. The command exited 3 and said to run it again. Seconds later the birth root was archived, and it exited 0 with the child's permit still open.

**Cause and fix.** [The stop was answered from a tombstone](../archive/pending-stop-turns-acknowledged.md), and now recalls the whole record. That entry has the cost.

**Test.** [The case](../../../test/cases/authority/repeated-stop-is-falsely-acknowledged.py).
