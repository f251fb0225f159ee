# A Celery chord of plain tasks is refused where an application's tasks are fenced by default

Status: fixed.

**Found by** a tester of the adapters. An application had the guide's `task_cls=fenced_task(...)`, and some tasks opted out with `base=Task`. A run sent a chord of only those tasks. It got `INVALID`, which says that a fenced task cannot be in a chord, if the chord followed a task or its body was a chain. A chord with one task as its body ran. [The fix that brought this](plain-chord-loses-fenced-task-after-it.md) says that a canvas of plain tasks is sent as before, although the guide's sentence on chords makes no exception for them.

**Cause.** `_has_fenced_task` calls `_fenced_task_of` on the chain or chord itself. That looks up `celery.chain` or `celery.chord`, and Celery gives these built-in tasks the application's base class.

It is new since beff8ddd. The SDKs of 0.6.0 and c204225b run all three chords.

**Fix.** A chain, group or chord is judged only by its parts.

**Cost.** None.

**Test.** [The case](../../../test/cases/adapters/plain-chord-is-refused.py).
