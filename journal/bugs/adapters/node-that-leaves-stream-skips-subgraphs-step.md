# A retried Python node that had left its subgraph's stream gets only the rest of that stream

Status: open.

**Found by** a tester of the adapters. A node with a retry policy read its subgraph's stream, and raised at a bad answer. Nothing had written. In the retry the subgraph did not choose again, and its stream lacked that step's update, so the node ordered its default value with no error. A `break` before the failure does the same. The guide says that a retried node's subgraph begins anew unless it failed after a write or a resumption. The same scene in TypeScript was right.

**Cause.** `_stream` in `_langgraph_tasks.py` closes the slot only after an `Exception` or the stream's end. A reader that leaves raises `GeneratorExit`, so the slot stays `running`, and `must_resume` is true for such a slot whether or not it has acted.

It is new since 0.6.0, whose SDK begins the subgraph anew.

**Failed attempt.** A slot was `paused` while its stream waited for its reader, and a paused slot resumed only if it had acted. But a subgraph's nodes may still run then, and a plain function's thread outlives the stream. Its write came after the retry had begun anew, which made [a silent double write](left-stream-doubles-running-write.md), so the change was undone. Catching `GeneratorExit` has the same fault, and Python may close the stream only after the retry has begun. A fix must know that none of the subgraph's nodes still runs.

**Test.** [The case](../../../test/cases/adapters/node-that-leaves-stream-skips-subgraphs-step.py).
