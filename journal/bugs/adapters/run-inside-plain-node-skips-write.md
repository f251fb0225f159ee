# A run that a plain graph's node opened skipped a write, or was refused

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. Two nodes' graphs got the same keys, and a fenced function got `INVALID`.

**Cause.** The adapter knew only the tasks of graphs that began inside a run.

**Fix.** Under any other task, names begin with that task's namespace, as in 0.6.0.

**Cost.** None.

**Test.** `test/cases/adapters/run-inside-plain-node-skips-write.py`.
