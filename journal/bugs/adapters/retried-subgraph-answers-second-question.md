# A retried subgraph takes a person's answer to one question for the next, and pays without asking

Status: fixed.

**Found by** a tester of the adapters, who compared random graphs with plain LangGraph. A subgraph was a node with a retry policy. Its node asked a person to approve a draft, failed once after the answer, and then asked whether to pay. The person said yes to the draft, by the interrupt's id. The retry gave that yes to the second question too, so the order was placed and the person, who would have said no, was never asked. The run ended with no error. Both languages do this. Plain LangGraph in Python asks about the draft again and then about the payment. The adapter must not make a graph act where it would have waited for a person.

**Cause.** A subgraph that failed after a resumption resumes in its node's retry, so its task keeps its id and its recorded answers. The invocation's map of answers is still in the configuration. In Python, LangGraph's `_scratchpad` appends the mapped answer to the recorded ones at each start of that task, so the answer is there twice. TypeScript's does the same for a task's first question. An answer without an id is repeated in Python only [in a later invocation](retried-subgraph-takes-earlier-yes.md). In TypeScript it is repeated at once, since LangGraph copies it from the calling task at each start of a subgraph, and leaves it stored after a task has taken it.

It is new since 0.6.0, whose SDKs begin the subgraph anew and ask both questions.

**Fix.** A subgraph that resumes in a retry gets an empty map of answers, and so do the graphs under it. It also gets no answer without an id from its caller, nor, in TypeScript, from its checkpoints. Its tasks have only the answers that they have saved. No key, name or stored field changes.

**Cost.** If the subgraph fails before its task has taken the answer, the person is asked that question again, as in 0.6.0. Keeping every untaken answer would need a record of which answers were taken, and an error in that record would again act without a person.

**Test.** [The case](../../../test/cases/adapters/retried-subgraph-answers-second-question.py). `TestAdapters` has `retried-subgraph-asks` and `retried_subgraph_asks`, which answer with and without ids, nest the subgraph, and fail at three places.
