# A second Celery application makes a plain task look fenced, and its chain is lost

Status: fixed.

**Found by** a tester of the fixes to the adapters.

**Kind.** A write is not made; needs two applications in one process.

**Promise.** "If a plain task comes before one, it gets its carrier when the plain task is sent" (queues.md).

**Trigger.** One application has `task_cls=fenced_task(..)`. Another, with `base=`, sends `plain | fenced`.

**Seen.** In every run on 09e4ef39, and the control passes. The worker fails with INVALID, and the sender sees nothing.

**SDKs of 879eaaa3.** They fail this script too. The parent of 8cbbb217 passes.

**Cause.** Celery shares each task with all applications by default, under each one's base class. `_fenced_named` now looks in all of `_apps`, and finds the plain task's fenced twin.

**Fix.** A signature's own task says whether it is fenced, and a sent message is a fenced task's only if it has the header.

**Cost.** None.

**Test.** `test/cases/adapters/second-celery-app-breaks-chain.py`.
