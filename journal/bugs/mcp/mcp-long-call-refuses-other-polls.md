# One root's long MCP call makes another root's polls fail

Status: fixed, by [a later design](../../mcp-task-ids.md).

**Found by** a tester of [the fix for a task's id that is given out again](mcp-reused-id-gives-siblings-result.md), whose cost it is. A shared server gave the present time as each task's `createdAt`.
While any call whose client accepts tasks was under way, each poll waited 3 s and got `UNAVAILABLE`. 0.4.0 answers these polls.

**Cause.** With no fixed date, the gateway cannot tell the agent's task from a later one with its id until that call is answered (`checkStillOwn`).

**Until that later fix.** No fix was written. A server with unique ids and a moving date says the same as one that has given the id to the unanswered call, so to answer the first is to show another's result at the second.
To trust ids that look like UUIDs is a guess, and would not help a server that counts, as the tester's does. A refusal that passes is better than a wrong answer.
A server that keeps `createdAt`, as MCP asks, is not affected.
