# A Celery chain is sent without error into a full root, and its fenced task never runs

Status: fixed.

**Found by** a tester of the Celery adapter. A run sent a chain of a plain task and a fenced one while its root was full. `delay` returned, and the run ended well. The plain task ran and then failed with `INVALID`, and the fenced task was never sent.
docs/guides/queues.md says that such a task gets its carrier when the plain task is sent.

**Cause.** `_pass_over_plain_task` in sdk/python/src/rootfence/celery.py spawns inside the signal `before_task_publish`. Celery only logs a signal's errors, so `TOO_LARGE` does not reach the sender, and the message goes out without the token.

In 0.6.0 such a chain fails whether or not its root is full.

**Fix.** The adapter wraps `Celery.send_task` in place of the signal, so the sender gets the spawn's error and nothing is sent. It wraps the class, because the plain task may belong to an application that has no fenced task.

**Test.** [The case](../../../test/cases/adapters/full-root-loses-chain-silently.py).
