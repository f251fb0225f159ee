# A plain result with a task member was taken for a task

Status: fixed.

Found by a tester of the MCP gateway. A result with `taskId` left its helper without a hold, so a revoke was acknowledged while that wrote on. One with a `task` object stayed open for good.

**Cause.** Four places each had their own test for "is this a task", and they disagreed.

**Fix.** `Object.AnnouncedTask` is the only one. Beside `content`, a `task` counts only if it has an id and one of the protocol's statuses.
The request is not consulted: a server that starts a task unasked must still hold the revoke, and an agent could add `task` to any call.

**Cost.** None. A tool whose own data has exactly a task's shape still stays open, which is the safe side.

**Tests.** `TestOutcomes` ("a result has a member that is named like a task") and `TestProcesses` ("an acknowledgement waits for its helpers") in guard/mcpguard.
