# Whose task an MCP server is speaking of

## The problem

A server may give a finished task's id to a later call, against MCP's rule. The gateway learns that from the later call's answer, which may still be on its way.
[Two fixes](bugs/mcp/mcp-reused-id-gives-siblings-result.md) judged by `createdAt` meanwhile, and that was wrong in both directions.
Two tasks with one date showed a sibling's result. A server that gives the present time as the date had [every poll refused](bugs/mcp/mcp-long-call-refuses-other-polls.md) during a long call.

## The design

- An id that is long enough to be random, about 120 bits, is believed. Polls of it wait for nothing.
- What the server says of a shorter id is shown only once the calls that could have got that id are answered. The date no longer shortens that wait.
- At a URL without sessions, those are all roots' calls. The last fix had looked only at the task's own root there.
- A `tasks/result` waits, as it does for the task anyway. A `tasks/get` waits 3 s, and then says that the task is working. An error would make a client give the task up.
  A task whose end has been shown gets `UNAVAILABLE` in place of that, since an ended task never works again.

## When the later answer is lost

Only the last option was built.

| option | verdict |
|---|---|
| Answer no poll of a short id ever again | One timeout would cost every result at a correct server that counts, and at a shared server every root's. Any agent could cause it |
| Refuse short ids wherever gateways may share a server | A gateway cannot know that, so it would refuse every counting server at a URL |
| **From then on, require the task's own date** | A correct server loses nothing |

What is left is a server that gives a second task the first's id *and* date, where this gateway never sees the second call's answer.
Its reply to a poll is byte for byte that of a correct server whose lost call began no task. So any rule that refuses the one refuses the other.
The promises already assume that no two tasks have the same id and creation time.

The resolver, `tasks/cancel` and `tasks/update` still reach a task by its id, unless a later answer has shown that id to be another's.

**Tests.** `TestTaskIDs` in guard/mcpguard. It replaces a case of `TestTasks` that let a poll pass by its date.
