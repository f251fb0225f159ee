# Mended code cannot replay a revoked Go parent that has panicked

Status: fixed.

Found by a tester of the changes to the Temporal connectors, before their release. A revoked parent with a running child panicked under Temporal's default policy. Its code was mended and deployed, and its tasks then failed as nondeterministic. With 0.6.0 it completes.

**Cause.** `sparingAtPanic` holds a panic under every policy. The task completes with a version marker, a side effect and a local activity, which only the code that panics makes.

This came with [the fix for a panic that ended a rebound child](panic-ends-rebound-child.md).

**Fix.** A revoked parent's panic fails the workflow task under either policy, so nothing is recorded. Once its children have ended, the panic goes on to the worker's policy.
Only children that an earlier task has started count. A failed task starts none, so a parent would otherwise wait for ever for a child that it starts in the task of its panic.

**Cost.** The parent's other coroutines make no progress meanwhile, as after any panic under the default policy.

**Test.** test/cases/connectors/mended-panic-cannot-replay.py.
