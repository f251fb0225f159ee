# What survives a retry in each framework

**Overruled** where it derives keys and names: [the program now names its writes](the-program-names-its-writes.md).

## The problem

Testers reproduced 38 bugs in [the adapters](framework-adapters.md). Most came from two guesses: which call repeats which, and whose work is running.
This entry records what each framework's source says about those two questions, and what the adapters now build on. The single bugs are in [the index](bugs/README.md).

A changed name or key repeats every effect that is under way at an upgrade. So the derivations of 0.6.0 were first pinned in `sdk/vectors/names.json`.
The vectors showed that the two languages have never agreed, since Python's JSON has spaces. A run therefore cannot move from one language to the other, and that stays so.

## LangGraph

This was read in 1.1.3 for Python and 1.8.3 for JavaScript, in the modules `algo`, `loop` and `retry` of `pregel`. The two agree.

| fact | a node's retry | a resumption | an edit of the state | a crash | a new invocation |
|---|---|---|---|---|---|
| a task's id, which hashes its checkpoint's id | stays | stays | changes | stays only if that checkpoint was saved | changes |
| a task's node and path | stay | stay | stay | stay | stay |
| a task's step | stays | stays | grows | stays | stays only without a checkpointer |
| the number of a task's subgraph | goes on counting | begins again | begins again | begins again | begins again |
| a tool call's id | stays | stays | stays | stays if the model's answer was saved | changes |

No single fact survives everything. The rule is now that **a task is named after the first task that stood at its position:**

- With a checkpointer, the name is the task's id, as before. The graph runs with the durability `sync`, so the id survives a crash.
- After an edit, the adapter reads back through the edits' checkpoints, and takes the id that the waiting task had before them, unless that step was over.
- A subgraph that begins anew under such a task takes the ids of its first attempt, by step and path. Where that attempt has none, the position is the name.
- Each hook, tool call and delegate counts its own subgraphs, which find their names and checkpoints through [slots](slots-for-subgraphs.md).
- Without a checkpointer, the name is the position, with the number of the invocation within its caller.

All of this needs a hook at a graph's start, and LangGraph has none. A callback handler cannot change the durability, and a node's wrapper never sees `interrupt_before` or a `ToolNode`.
So the adapter wraps `Pregel.stream` and `astream` in Python, and `_streamIterator` in JavaScript. In Python it also wraps `BaseTool.run` and `arun`, since no config has a tool call's id.

The other choice was to refuse the default durability, retry policies and `ToolNode`. That would have refused most graphs.
Naming every task by its position was rejected because it renames each task that waits for an approval at the upgrade.

**Cost.** Each step waits for its checkpoint. A graph with a checkpointer reads its state once more at its start, and a top graph also at its end. None of this was measured.
The adapter depends on keys of LangGraph's config that begin with `__pregel_`, so a new version of LangGraph needs the tests to be run.

## The OpenAI Agents SDK

A saved state of version 0.20 has the items, the calls' ids, the approvals and the user's context. It has nothing that says which turn of its run it was, and each restoration makes a new `RunContext`.
An item's `providerData` goes to the model's API, and the context belongs to the user, so neither can hold a carrier's name.
The adapter wraps `Runner.run`, `RunState.toJSON` and the two methods that restore a state, and adds the field `rootfence`. That wrapper also gets the call's signal, which no hook does.

## The AI SDK

In version 7.1 only the messages survive. `prepareStep` may trim them, and a model may give several calls one id. An approval's id survives, and comes from `_internal.generateId`, so the adapter ends it with the carrier's number.

## BullMQ and Celery

A BullMQ job keeps its id and its data. `attemptsStarted` grows at each beginning, and `add` does not say whether it has dropped the job.
A Celery task keeps its id and headers through a retry, and a canvas that is sent again gets new ids. `request.args` holds the very objects that the task was given. Hooks, callbacks and the chain's next task are all sent outside the task's body.

Neither queue keeps anything of an agent. So in a job, the tool calls of an agent that begins anew number their writes and sub-agents together, whatever their ids. A retry's write then meets the first attempt's, and is replayed or refused.
Keys from a write's content would also pass a changed order, but a model that rewords a mail would send it twice with no error.

The first version of this had a hole, which reading found. A restored planner named its sub-agent by the call's id and the fresh one had named it by its number, so an approved call would have escaped a stop. The saved state now has those numbers too.

## Tests

All are in `test/cases/adapters`.

- `random-faults.py` gives two roots in one process failures, kills, suspensions, approvals, edits, a seal and a stop, in six drivers. Seeds 1 to 7 pass, and seed 1 fails on the SDKs of 0.6.0.
  Its first oracle was wrong: it expected a stop after a buyer's last write to end the clerk beside it.
- `work-resumes-across-upgrade.py` kills each driver on the SDKs of 0.6.0, and goes on with today's. With one character added to the keys, all nine of its runs fail.
- `graph-shapes-double-writes.py` has edited subgraphs, `Send`, the functional API and asyncio.
