# A revoked parent's timeout ends its rebound child

Status: open.

Found by a tester of the connectors. The parent timed out while it was kept open, and Temporal terminated the child.

**Cause.** The server applies the close policy at a timeout or a termination, and no worker's code runs then. The policy is fixed at the child's start, before anybody knows that it will be rebound.

**What was tried.** Starting every child with `ABANDON` mends this case, and leaves the children of live workflows running after their parents have closed. The sweeper would have to end those, which was not built: they would go on making effects for seconds, or for ever without a sweeper, and a parent that continues as new would find its child's id taken. That is worse than this bug, since it needs no revoke. `REQUEST_CANCEL` does not help, because a run that ignores one cancellation gets no other.

**Test.** test/cases/connectors/parents-timeout-ends-rebound-child.py, which is expected to fail.
