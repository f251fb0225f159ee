# A task that waited for a sample held its revoke

Found by a tester of the MCP gateway. After a fence the gateway answered each of a task's questions with an elicitation's `cancel`. The server refused that for a sample, and the gateway ignored the refusal.

**Fix.** Each question gets the emptiest answer of its own kind, and a refused update is logged. **Cost.** None.

**Test.** `TestTasks` ("a fence answers each kind of question").
