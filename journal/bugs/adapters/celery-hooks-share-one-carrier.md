# A task that a Celery hook sent shared its carrier with the chain's next task

Status: fixed.

Found by a tester of the adapters. A mail from `on_retry` made the chain's mail fail with `KEY_REUSED`.

**Cause.** All that was sent outside a task's body was named by one count, which began again in each attempt.

**Fix.** The name also says how the body ended: not begun, retried, delayed, failed or succeeded. A retry and a delay also add the number of retries. After a success the names are as before.

**Cost.** Tasks from error callbacks and from hooks other than those of a success have new names.

**Test.** `test/cases/adapters/celery-hooks-share-one-carrier.py`.
