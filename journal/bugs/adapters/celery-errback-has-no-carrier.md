# A Celery error callback of the usual form could not use current()

Status: fixed.

Found by a tester of the adapters. The callback's refund was never made.

**Cause.** Celery calls a callback with three arguments directly, after the failed task's work has been left.

**Fix.** A direct call outside any work runs under a child of the failed task's carrier. The child is spawned at its first use, so a callback that only logs still runs after a revoke.

**Cost.** Such a callback waits through a suspension. After a lost process it runs in the worker's main process, which then waits too.

**Test.** `test/cases/adapters/celery-errback-has-no-carrier.py`.
