# A live parent cannot ask about its rebound child's task

Status: fixed.

**Found by** a tester of the MCP gateway. A sub-agent was rebound to a second root, and both roots stayed live. It started a task, and its parent's `tasks/get` got `NOT_FOUND`. The guide of 0.6.0 gives such requests to the root that made the task.

**Cause.** The sink opens the task's permit under the newer root, although the first is live, and `checkOwner` goes by that root. That is a stated cost of [an earlier fix](rebound-carriers-task-stays-with-dead-root.md), whose bug needed the first root to be revoked.

Release 0.6.0 does not have it: the parent gets the result.

**Fix.** The authority says whether the asker's first root is live. While it is, its carriers may ask about the tasks of every carrier that was born under it. The gateway does not keep that answer.

**Cost.** Each such request needs the authority.

**Test.** [The case](../../../test/cases/connectors/live-parent-loses-rebound-childs-task.py).
