# A revoked workflow's cleanup cancelled its rebound child by id

Status: fixed.

Found by a tester of the connectors. The child was certified as rebound, and was cancelled before its second payment.

**Cause.** Only the cancellation of a child's context or scope was held back.

**Fix.** It is part of [the check of every ending](signal-handler-ends-rebound-child.md). A revoked workflow's cancellation by id fails with `REVOKED`. To compare the id with the running children would miss a grandchild, and the child of an earlier run.

**Cost.** A revoked workflow cannot cancel an unrelated workflow either, except through an exempt activity.

**Test.** test/cases/connectors/cleanup-cancels-rebound-child.py, and go-workflow-loses-live-work.py and typescript-workflow-loses-live-work.py beside it.
