# Unanswered tasks filled a live root

Status: fixed.

Found by a tester of the gateway's fixes. One job in 500 started a task that asked for a confirmation, and finished without answering. After 10,000 jobs, all finished, every spawn got `OVERLOADED`. No release had this bug.

**Cause.** After [an attempt to spare a sealed carrier's task](seal-cancels-waiting-task.md), nothing bounded the wait for an answer. Each seal with such a job stayed pending, with all its other carriers.

**Fix.** The attempt was undone.

**Cost.** A seal cancels a waiting task, as in 0.6.0.

**Test.** test/cases/connectors/abandoned-tasks-fill-root.py.
