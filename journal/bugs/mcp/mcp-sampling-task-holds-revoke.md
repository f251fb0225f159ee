# A task that waited for a sample held its revoke

Status: fixed.

Found by a tester of the MCP gateway. After a fence the gateway answered each of a task's questions with an elicitation's `cancel`. The server refused that for a sample, and the gateway ignored the refusal.

**A failed attempt** answered with an empty sample. [That made the tool act](mcp-revoke-feeds-task-a-sample.md).

**Fix.** Only an elicitation is declined. A stdio server's task that waits for anything else is killed with its process, and its outcome is `unknown`.
At a URL or a shared process nothing can end it, so the revoke still waits for a person, and the gateway logs why.

**Cost.** The carrier is indeterminate. **Test.** `TestTasks` ("a fence makes up no sample").
