# A task's question held a suspension

Status: fixed.

Found by a tester of the connectors. A suspension waited for a task, which waited for input, which the suspension refused.

**Cause.** `tasks/update` needs a permit of its own. The older protocol's responses already passed under the task's.

**Fix.** If the sink refuses the update as suspended, and a suspension waits for the task's permit, the update passes under that permit.

**Cost.** Such an update has no row of its own, and no replay.

**Test.** test/cases/connectors/asking-task-holds-suspension.py.
