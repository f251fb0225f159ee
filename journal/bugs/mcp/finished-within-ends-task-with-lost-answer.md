# `--finished-within` ended a running MCP task whose announcement was lost

Status: fixed.

**Found by** a tester of the proxy, by reading, and then reproduced. The answer to a tool's call broke off. Its permit ended as `unknown`, and the revoke was acknowledged though the answer may have been a task.

**Cause.** The declared time spared a task only once an answer had named it. [The proxy's jobs](../proxy/finished-within-ends-job-with-lost-answer.md) had the same hole.

**Fix.** A call that MCP lets the server answer with a task gets the proxy's mark in its void scope: one with a `task` parameter, or whose client names the tasks extension.
The server's own list of capabilities is not asked, since it may have been restarted as another version.
A server that gives a task to a client that accepts none breaks MCP. Its task is still followed once it is announced.

**Cost.** If such a call loses its answer, its permit waits for a person. A leader of an earlier release ignores the mark.

**Test.** `TestADeclaredTimeEndsNoCallThatMayHaveBegunATask` in guard/mcpguard.
