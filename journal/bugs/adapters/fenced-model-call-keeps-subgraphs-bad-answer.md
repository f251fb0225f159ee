# A retried subgraph keeps its bad answer if its model is behind a proxy

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the adapters. A subgraph asked its model through the proxy with a new key, as the guide to agents advises, and made no other call. Its next node refused the answer. Each attempt of the parent's retry policy resumed after the model's node, met the same answer, and failed. The model was asked once. Both languages do this, and in Python a `current().use` that only reads does too. The known issue about a subgraph that has written does not tell a reader that the advised model call counts as a write.

**Cause.** Since 00d7f2ee, a request with its own key and a loan of the token report `"write"` to `on_use`, which sets `has_acted` on the subgraph's slot. `must_resume` then holds for every retry.

It is new since 0.6.0, whose SDKs begin the subgraph anew and get a good answer.

**Fix.** The requests that a fenced agent's model makes no longer count as its subgraph's actions. Those of its tools and hooks still do.

**At that time:** A node of the user's own that calls a model still counts as having written. Its request looks just like an order with a key of its own, and not counting that would bring back [a silent double write](retried-subgraph-forgets-write-with-own-key.md), which is worse than this error.

**Test.** [The case](../../../test/cases/adapters/fenced-model-call-keeps-subgraphs-bad-answer.py). It shows what is open, and `fenced-model-call-keeps-agents-bad-answer.py` shows the fix.
