# In JavaScript, a fork skips the write of a node that returns nothing

Status: fixed.

Found by a tester of the fixes to the adapters, as a result of earlier fixes. The fork's equal write got the first answer.

**Cause.** A task with no result was taken for one that still waits, but a task that ends with no update has none either.

**Fix.** A task has ended if its checkpoint has a write of it other than an error, an interrupt or a resume value.

**Cost.** Each edited checkpoint is read once more.

**Test.** `test/cases/adapters/fork-skips-write-of-node-without-result.py`.
