# A seal cancelled a live root's task

Status: fixed in part.

Found by a tester of the connectors. A sub-agent handed a waiting task to its parent and finished. With no revoke or stop, the task got `cancel`.

**Cause.** A seal fences its carriers' permits as a stop does, and the resolver could not tell the two apart.

**An attempt, which was undone.** The permit had [`mayGoOn`](rebound-tasks-question-is-declined.md) until a revoke or an operator's stop also waited for it. A task that nobody answered then held its seal, which was taken for a small cost. But a seal holds all its other carriers too, so [the root filled up](abandoned-tasks-fill-root.md) with no fault. To decline only after `--timeout` was not tried.

**Fix.** The question stays [until the root needs the seal's room](seal-ends-live-siblings-server.md). A time limit would have been too short for a person, or too long for a full root.

**Still open.** The question is declined once the root is full, and [by a gateway that did not begin the task](rebound-tasks-question-is-declined.md).

**Test.** test/cases/connectors/seal-cancels-waiting-task.py.
