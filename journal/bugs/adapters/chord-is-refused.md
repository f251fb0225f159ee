# A Celery chord is refused

Status: open.

It was a known issue, which a tester of the adapters reproduced. Sending raises `INVALID`, and none of the chord's tasks runs.

**Cause.** The body is sent by whichever task ends last, so its carrier's name would differ between attempts.

**Fix.** None was tried. The refusal is clear and loses nothing. The body could get its carrier when the chord is sent, as [a task after a plain one](plain-task-breaks-fenced-chain.md) does.

**Cost.** None.

**Test.** `test/cases/adapters/chord-is-refused.py`.
