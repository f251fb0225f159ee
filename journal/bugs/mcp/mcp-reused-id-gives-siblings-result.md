# A task's id that was given out again showed a sibling's result

Status: fixed in part.

**Found by** a tester of the gateway. A stdio server gave a finished task's id to another carrier's task. The first carrier's handle then gave that result, of a tool that its scope forbids.

**Cause.** The gateway compared only the roots of the two tasks.

**Fix.** It compares their handles too, and answers `NOT_FOUND` for the earlier one.

**Cost.** A server that answers two calls with one task can be asked only by the later handle.

**Second fix.** The gateway learns of the reuse from the later call's answer, which may still be on its way. So while a call that takes a task is under way beside it,
it shows what the server says of a task only if that has the task's own `createdAt`. Otherwise it waits 3 s for those answers, and then says `UNAVAILABLE`. It compares the handles again before it answers.
At a server whose dates are missing or change, a poll can thus wait, or be refused, during another call. A `tasks/result` can cost one more `tasks/get`.

**What is left.** MCP requires unique ids, and a server that breaks that says nothing else of whose task it means.

| case | the only way to close it | against |
|---|---|---|
| The two tasks have one date | Answer no poll while a call that takes a task is under way | One long call would stop all polls, at every correct server |
| The later answer was lost, went through another gateway, or was a task that nobody asked for | Refuse every answer with another date | A server that gives the present time as the date would lose all its tasks |

The resolver, `tasks/cancel` and `tasks/update` still reach a process's task by its id alone.

**Test.** `TestTasks/a_process_gives_its_id_out_again` and the case after it, in guard/mcpguard.

[A later design](../../mcp-task-ids.md) closed these cases, and says what is left.
