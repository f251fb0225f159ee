# Mended code cannot replay a revoked Go parent that has panicked

Status: open.

Found by a tester of the changes to the Temporal connectors, before their release. A revoked parent with a running child panicked under Temporal's default policy. Its code was mended and deployed, and its tasks then failed as nondeterministic. With 0.6.0 it completes.

**Cause.** `sparingAtPanic` holds a panic under every policy. The task completes with a version marker, a side effect and a local activity, which only the code that panics makes.

**What stays open.** This came with [the fix for a panic that ended a rebound child](panic-ends-rebound-child.md). That fix stays, because it saves live work, while the run that now hangs is revoked. Terminate that run once its children have ended.
No fix was tried. To fail the task would record nothing. But by the code, a parent that starts a child in the task of its panic would then never close under `FailWorkflow`.

**Test.** test/cases/connectors/mended-panic-cannot-replay.py is expected to fail.
