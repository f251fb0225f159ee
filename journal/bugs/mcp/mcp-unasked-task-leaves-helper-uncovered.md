# The helper of a task that nobody asked for acted after the acknowledgement

Status: fixed.

Found by a tester of [the fix for settled tasks](mcp-settled-task-leaves-helper-uncovered.md). After a revoke, a stdio server answered with a task although its agent took none. The task failed and left a helper, and a person truthfully settled it.

**Cause.** Such a task got its spare hold after the answer, and a fenced root gets no new permit.

**First attempt.** Each tool call gets its spare before it is sent if the server offers tasks. That left a server that offers none, and gives one unasked.
[The sink's refusal](mcp-hold-settled-before-its-call.md) does not help either, since there is no hold to protect.

**Fix.** At a shared process every call with effects gets its spare first. At a root's own, a task that can get no spare is a call in doubt, so the process is killed before the agent has the answer.
That kill [could come too late](mcp-settled-call-beside-rebound-sibling.md), so now every call with effects gets its spare first.

**The same mistake elsewhere.** A call that a shared process left open after a fence had only a note about helpers on its permit. It now keeps its spare, as a task does.

**Cost.** Each call with effects to a stdio server has a second permit.

**Tests.** `TestAPersonsSettlementUncoversNoHelper`, in guard/mcpguard.
