# In TypeScript, an answer that a retry has hidden comes back for the next question, and the graph pays without asking

Status: fixed.

**Found by** a tester of the adapters, who compared random graphs before and after 71a8145f. A subgraph was a node with a retry policy, and asked about a draft and then about a payment. The person said yes to the draft without an id, and the subgraph failed once before it took that answer. It asked about the draft again, as the guide allows, and the person said yes by the interrupt's id. The payment's question then got the first yes, so the order was placed and the person was never asked about it. The run ended with no error. The adapter must not make a graph act where it would have waited for a person.

**Cause.** The answer without an id is stored in the outermost graph's checkpoint, and the first attempt stores it in the subgraph's too. `withoutPendingAnswer` hides it during the retry, but leaves it stored. The next invocation is no retry, so it sees that answer again. The repeated question takes the answer by id, and the next question takes the stored one.

It is new since 2bf4fa94. The SDKs of that commit and of 0.6.0 ask about the payment, and so does plain LangGraph.

**Fix.** An invocation whose `Command` answers by id sees no stored answer without an id, nor do its subgraphs. Such an answer was given earlier, to another question or to one that has been asked again. No key, name or stored field changes.

**Cost.** If a task had not yet taken the earlier answer, and the new `Command` does not answer its question, the person is asked again.

An invocation without an answer still sees the stored one, since that is how a graph goes on after a crash. If a later question waits by then, it takes that answer. Plain LangGraph does the same, with no failure and no retry.

**Test.** [The case](../../../test/cases/adapters/answer-that-retry-hid-approves-next-question.py). `TestAdapters` has `answers-without-and-with-ids`, which also nests the subgraph and fails at three places.
