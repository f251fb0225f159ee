# A fenced Celery task after a chord of plain tasks is accepted, and then lost

Status: fixed.

**Found by** a tester of the adapters. A run sent a group of plain tasks, a plain task after it, and then a fenced task. The sender got no error. The plain tasks ran, the last of them failed with `INVALID` as it tried to send the fenced task, and that never ran. The guide says that a fenced task after a plain one gets its carrier when the plain task is sent, and that a chord is refused when you send it.

**Cause.** `_pass_over_plain_task` looks only at a message's `link` and `chain`, and the group's messages carry the rest in `chord`. `_with_carriers` also passes over a chord within a chain. Only a fenced task's own `apply_async` refuses chords.

The SDK of 0.6.0 loses the task too, as it did after every plain task.

**Fix.** The sender gets `INVALID` if a fenced task is in a chord's body or follows a chord, also later in a chain. A canvas of plain tasks is sent as before.

**Cost.** The plain tasks of such a canvas no longer run.

**Test.** [The case](../../../test/cases/adapters/plain-chord-loses-fenced-task-after-it.py).
