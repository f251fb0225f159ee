# The helper of a task that nobody asked for acts after the acknowledgement

Found by a tester of [the fix for settled tasks](mcp-settled-task-leaves-helper-uncovered.md). After a revoke, a stdio server answered with a task although its agent took none. The task failed and left a helper, and a person truthfully settled it. **This is narrowed, and still open.**

**Cause.** Such a task got its spare hold after the answer, and a fenced root gets no new permit.

**Fix.** Each tool call gets its spare before it is sent if the server offers tasks, whatever the agent takes.

**What is left.** A server that breaks MCP twice: it offers no tasks, and gives one unasked.

**Tried on paper.** A spare before every call would close this, but doubles the permits of every stdio server. Killing the process loses the task's outcome, and a shared one cannot be killed. A mark on the task's permit does not stop a person.

**Cost.** Each call with effects to a stdio server that offers tasks has a second permit, which leaves no row.

**Tests.** `TestAPersonsSettlementUncoversNoHelper`, in guard/mcpguard. test/cases/mcp-temporal/mcp-unasked-task-leaves-helper-uncovered.py shows what is left.
