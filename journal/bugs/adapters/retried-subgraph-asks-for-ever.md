# A retried subgraph drops each of a person's answers, and asks the same question for ever

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the adapters, who compared random graphs before and after 71a8145f. A subgraph was a node with a retry policy. Its node looked something up and then asked a person whether to pay. The look-up failed once after each of the person's answers, as it does with a connection or a login that goes stale while a person thinks, and the retry's look-up succeeded. The person said yes ten times and was asked an eleventh time, with no error and no order. Both languages do this, with answers by id and without. The guide allows that a person is asked again, but not that a graph which ends in plain LangGraph can never end under the adapter.

**Cause.** Since 71a8145f a retry that resumes gets an empty map of answers, and no answer without an id. That also hides an answer which no task has taken yet. So only the first attempt of an invocation can take an answer, and that is the attempt which fails. The retry should lose only the answers that an `interrupt` call has taken.

It is new since 2bf4fa94, whose SDKs order after the first yes. The SDKs of 0.6.0 and plain LangGraph order after the second.

**Why those fixes stay.** Of 4,800 random graphs, 578 acted on another question's answer before them, and 229 do now, against 41 that now never end. To pay against a person's answer is worse than to ask again.
The 229 that are left were not reduced. This was the third fix of how answers reach a retry, so no fourth was tried. A new design should withhold only the answers that a task has taken.

**Test.** [The case](../../../test/cases/adapters/retried-subgraph-asks-for-ever.py).
