# A retried Python node that had left its subgraph's stream gets only the rest of that stream

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the adapters. A node with a retry policy read its subgraph's stream, and raised at a bad answer. Nothing had written. In the retry the subgraph did not choose again, and its stream lacked that step's update, so the node ordered its default value with no error. A `break` before the failure does the same. The guide says that a retried node's subgraph begins anew unless it failed after a write or a resumption. The same scene in TypeScript was right.

**Cause.** `_stream` in `_langgraph_tasks.py` closes the slot only after an `Exception` or the stream's end. A reader that leaves raises `GeneratorExit`, so the slot stays `running`, and `must_resume` is true for such a slot whether or not it has acted.

It is new since 0.6.0, whose SDK begins the subgraph anew.

**Failed attempt.** A slot was `paused` while its stream waited for its reader, and a paused slot resumed only if it had acted. But a subgraph's nodes may still run then, and a plain function's thread outlives the stream. Its write came after the retry had begun anew, which made [a silent double write](left-stream-doubles-running-write.md), so the change was undone. Catching `GeneratorExit` has the same fault, and Python may close the stream only after the retry has begun. A fix must know that none of the subgraph's nodes still runs.

**Why no refusal serves.** At the retry, the slot of this scene and the slot of that double write look the same: both are `running`, and neither has written. To refuse such a retry would fail the nodes for which resuming is right, such as those that read only progress events and the final state. Telling them apart needs a count of the subgraph's running nodes, including threads that outlive the stream. The adapter has no hook at the end of an unwrapped node, and adding one has not been tried.

**Why the old bug was worse.** To begin anew, as 0.6.0 does, makes that double write. It can happen to a node that handles its stream carefully, and the program cannot see it or prevent it, since the second write has a new key. With the present rule the fence repeats no effect. The node misses an update, so it does harm only if it goes on with a default in place of that update, and a node that checks for the update fails before it writes.

**Test.** [The case](../../../test/cases/adapters/node-that-leaves-stream-skips-subgraphs-step.py).
