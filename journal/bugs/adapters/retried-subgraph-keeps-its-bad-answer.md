# A retry cannot get past a bad answer that its subgraph has saved

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the fixes to the adapters.

**Kind.** A write is not made, after one bad answer of a model. Today's guide describes the resumption, so this may be a cost to record.

**Promise.** A program that followed the guides of 879eaaa3 keeps working.

**Trigger.** A subgraph's first node asks a model, and its second raises for a bad answer. The calling node has a retry policy.

**Seen.** In every run on 09e4ef39, and the control passes. In both languages the model is never asked again, and the retries run out.

**SDKs of 879eaaa3.** They pass this script, so it is a regression.

**Cause.** A failed subgraph with an equal input always resumes, here at the node that checks. 8cbbb217 mended only the case where the caller does the check.

**Fix.** A failed subgraph resumes only if it has derived a key, or if a tool call or a hook has written, named a carrier or lent its token. Any other can repeat nothing, so it begins anew, as in plain LangGraph.

**Cost.** None.

**At that time:** A subgraph that has written, or that an earlier process began, still resumes with its bad answer. A new beginning would silently repeat an agent's writes, and any write with a timestamp, as 0.6.0 did. That is worse than this loud failure.
A mark for "has written" in the checkpoints was considered and not built. A node that writes and then waits saves no checkpoint after its write, so the mark's absence would prove nothing.

**Test.** `test/cases/adapters/retried-subgraph-keeps-its-bad-answer.py`. `subgraph-that-wrote-keeps-its-bad-answer.py` shows what is open.
