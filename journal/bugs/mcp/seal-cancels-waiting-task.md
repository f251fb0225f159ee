# A seal cancelled a live root's task

Status: fixed.

Found by a tester of the connectors. A sub-agent handed a waiting task to its parent and finished. With no revoke or stop, the task got `cancel`.

**Cause.** A seal fences its carriers' permits as a stop does, and the resolver could not tell the two apart.

**Fix.** The permit has [`mayGoOn`](rebound-tasks-question-is-declined.md) until a revoke or an operator's stop also waits for it.

**Cost.** A task that nobody answers holds the seal, as any open permit does.

**Test.** test/cases/connectors/seal-cancels-waiting-task.py.
