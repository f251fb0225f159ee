# A retried subgraph asks a person again about an order that their first answer has placed

Status: open.

**Found by** a tester of the adapters. Two parallel nodes of a subgraph each asked a person, who approved both at once by their ids. The subgraph was a node with the default retry policy. One node failed once, while the other had not yet reached its `interrupt`. That call then returned the yes, and the node ordered tea. The retry asked about the tea again. The person refused, and the graph ended with no error and with "no" in its state, although the tea was ordered. If the node writes the answer itself, the second answer fails the graph with `KEY_REUSED`. TypeScript does this, and so does Python with plain functions under `ainvoke`. The guide promises that a subgraph that resumes keeps the answers that its `interrupt` calls have returned.

**Cause.** When a task fails, LangGraph cancels its siblings and saves what they have written so far. A JavaScript function, or a Python function in a thread, runs on, so the answer that it takes afterwards is never saved, while its write is sent. Since 71a8145f the retry has an empty map of answers, so nothing else supplies that answer. A node that is still replaying its first question when its sibling fails loses the answer to its second in the same way.

It is new since 2bf4fa94, whose SDKs ask each question once. The SDKs of 0.6.0 begin the subgraph anew, and end as wrongly.

**Why that fix stays.** Without it [a graph pays with no approval at all](retried-subgraph-answers-second-question.md), which is worse than a second question. No further fix was tried.

**Test.** [The case](../../../test/cases/adapters/retried-subgraph-forgets-siblings-answer.py).
