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

Only the last option was built at first.

| option | verdict |
|---|---|
| Answer no poll of a short id ever again | One timeout would cost every result at a correct server that counts, and at a shared server every root's. Any agent could cause it |
| Refuse short ids wherever gateways may share a server | A gateway cannot know that, so it would refuse every counting server at a URL |
| **From then on, require the task's own date** | A correct server loses nothing |

## The second reading

That rule guarded only polls, and only after a loss at the same gateway. The promises exclude two tasks with the same id *and* date, but these cases failed with two dates:

| the later task | what happened |
|---|---|
| began at another gateway, at a server with sessions | A poll showed its state |
| had an answer that was lost, or was on its way | `tasks/cancel` reached it |
| answered a call that took no task | A poll showed its result |
| had no date, as the first had none | The resolver settled both permits with its result, and the revoke was acknowledged |

So the rule is now turned round, and stands in the one function through which every request about a task passes, the resolver's too.
A short id is the task's only while the server gives it the task's date. The gateway looks before any request but `tasks/get`, and again after a `tasks/result`.

One exception keeps the servers that give the present time as the date. A stdio process gets all its calls from one gateway, which can therefore vouch for an id:
every tool's call to that process has been answered, and none with that id. A loss now counts against its process, and no longer against a root or a whole gateway.

**The cost.** At a URL, a task with a short id and no fixed date can no longer be polled, and its permit waits for a person. Such a server lacks a field that MCP requires.
A request about a short id costs one more `tasks/get`, and a `tasks/result` two.

**What is left.**

- Two tasks with the same id and date, where this gateway never sees the second call's answer. The reply to a poll is byte for byte that of a correct server, and the promises have always excluded it.
- A `tasks/result` whose id passes on after the first look, if the later task is also forgotten before the second. [That is now closed](#no-result-without-a-last-look).

## No change under a short id

A task could end, and its id pass on, between the gateway's look and its `tasks/cancel` or `tasks/update`. The request then changed another carrier's task. A second look can hide a wrong answer, but cannot undo a change,
and MCP cannot make a request depend on a date.

| option | verdict |
|---|---|
| Hold back other calls from the look until the answer | Only a stdio process gets all its calls from one gateway. Even there, a call or a change that has timed out may be carried out at any later time |
| **Refuse both requests for a short id** | Chosen. It has no window, and the refusal names the remedy |

The gateway's own answers to a fenced agent's questions are changes too, so it no longer gives those under a short id. It ends a stdio task with its process, and at a URL the permit waits for a person.
**The cost** falls on a correct server that counts: its tasks can be neither cancelled nor given input, until it uses random ids.

**Tests.** `TestTaskIDs` in guard/mcpguard. It replaces a case of `TestTasks` that let a poll pass by its date.

## No question of a later task

A second reader found the same window in `tasks/result`, on whose stream a server sends the task's questions. If the id passed on after the first look, the agent was shown a later task's question, and could answer it.
The gateway now looks again after each question has come. A date never comes back, so the question is the task's own if the id still is. Otherwise the server gets an error.
A notification cannot wait for a look, so those of such a request are dropped. The case "a short one brings no question of a later task" of `TestTaskIDs` failed before.

## No result without a last look

If the second look found no task, the gateway went by the first, for the sake of servers that forget a task on giving its result. But such a server gives the same replies when a later task has had the id in between.
A task whose session or process had gone got no second look at all, and its questions were not checked.

| option | verdict |
|---|---|
| Withhold the result only if another call overlapped the request | Sound only for a stdio process, which gets all its calls from one gateway. At a URL, the later call may pass another gateway, or none |
| Refuse every `tasks/result` under a short id | It would also cost a server that keeps its tasks, whose date proves the result |
| **Require the task's date at the second look, unless the gateway can vouch for its own process** | Chosen. Both routes now share the function that does so |

**The cost** falls on a server at a URL that both counts and forgets: its results are lost, and its permits wait for a person. The refusal names the remedy. A second look that merely fails gives `UNAVAILABLE`.
The two cases of `TestTaskIDs` about a forgotten task failed before. test/cases/connectors/forgotten-short-task-loses-result.py shows the cost.
