# A retried Python subgraph drops a person's no, takes their earlier yes in its place, and pays

Status: open. LangGraph itself does this, and the fix below was deleted when [the program began to name its writes](../../the-program-names-its-writes.md).

**Found by** a tester of the adapters, who compared random graphs before and after 71a8145f. A subgraph was a node with a retry policy. A person said yes to its draft without an id, and no to its payment by the interrupt's id. The paying node failed once before its `interrupt`. In the retry that call returned the draft's yes, so the order was placed, and the run ended with no error. Such a mix is ordinary, since LangGraph asks for ids only when several questions wait. The guide says that the subgraph may ask the person again in this case. The adapter must not make a graph act against a person's answer.

**Cause.** An answer without an id stays stored in the outermost graph's checkpoint for as long as the subgraph's task has not ended, and each later invocation loads it again. An answer by id comes first, and so hides it. Since 71a8145f `_take_slot` gives a retry an empty map of answers, so `interrupt` fell back to `get_null_resume` of the calling task, which has that old answer. The TypeScript adapter hid answers without an id in a retry, and the Python one did not.

It is new since 2bf4fa94, whose SDK takes the no and orders nothing. The SDK of 0.6.0 orders too, after it has begun the subgraph anew.

**Fix.** A subgraph that resumes in a retry gets no answer without an id from its caller. That alone would leave the hidden answer stored, and once the person had answered the repeated question by its id, the next question would take it. So an invocation that brings an answer also ignores an answer without an id that an earlier invocation has stored. No key, name or stored field changes.

**Cost.** If the subgraph fails before it has taken an answer without an id, the person is asked that question again, as in TypeScript.

**Test.** [The case](../../../test/cases/adapters/retried-subgraph-takes-earlier-yes.py). `TestAdapters` has `answers_with_and_without_ids`, which tries every mix of three answers, under `invoke` and `ainvoke`.
