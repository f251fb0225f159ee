# A closing workflow lost signals while the authority was out of reach

Status: fixed.

A tester of [the fix for rebound children](temporal-rebound-child-is-cancelled.md) paused the authority, and signalled a live workflow that had a child and was continuing as new. Temporal accepted a signal that no run saw. No release had this bug.

**Cause.** That fix asked whether the closing workflow was revoked, and retried for ever. The run stayed open across workflow tasks after its code had returned.

**Fix.** A run asks once ([at first](temporal-continuing-parent-ends-rebound-child.md), not one that continues as new), for a quarter of its task's timeout, so Temporal still fails the close if a signal is new. With no answer, it waits for its children only if it has failed with `REVOKED`.

**Cost.** In an outage, a revoked parent that ends in another way before the sweeper reaches it ends its rebound child. A parent that is known to be revoked still stays open, and reads no signals.

**Test.** The scenario `outage`, in test/integration/temporal.
