# A Celery chain with a plain task between fenced ones stopped half way

Status: fixed.

Found by a tester of the adapters. The last task failed with `INVALID`.

**Cause.** A later task took its token from the task before it, and a plain task has none.

**Fix.** When a plain task is published from a run or after a fenced task, the fenced tasks that it will send get their carriers in their own options.

**Cost.** If the plain task fails for good, those carriers keep their places.

**Test.** `test/cases/adapters/plain-task-breaks-fenced-chain.py`.
