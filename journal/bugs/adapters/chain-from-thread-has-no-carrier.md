# A chain that a thread sent lost its fenced task

Status: fixed.

Found by a second tester of the adapters. The plain task before it failed with `INVALID`.

**Cause.** The adapter looked tasks up in Celery's `current_app`, which is the default application in any other thread.

**Fix.** It also looks in each application to which a fenced task is bound.

**Cost.** None.

**Test.** `test/cases/adapters/chain-from-thread-has-no-carrier.py`.
