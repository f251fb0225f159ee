# A revoke made a task act on a sample that the gateway had made up

Status: fixed.

A tester of the gateway's fixes revoked a root whose task waited for a summary. The gateway answered with an empty one, and the tool replaced a file with it.

**Cause.** The first fix for [a revoke that such a task held](mcp-sampling-task-holds-revoke.md) took an empty answer for a refusal. That entry has the fix and the test. No release had this bug.
