# After a retry, an approval resumes the failed attempt's subgraph

Status: fixed.

**Found by** a tester of the fixes to the adapters.

**Kind.** An approved write is not made, after one retry.

**Promise.** A program that followed the guides of 879eaaa3 keeps working.

**Trigger.** Attempt 1's subgraph fails on its input. Attempt 2 gives it another, and it waits for a person. The thread is resumed with the approval.

**Seen.** In every run on 09e4ef39, and the control passes. The resumption fails three times with attempt 1's input, which the node no longer gives.

**SDKs of 879eaaa3.** They pass this script, so it is a regression.

**Cause.** The waiting subgraph has number 1, but a resumption counts from 0 and meets attempt 1's checkpoints. In plain LangGraph the retry goes on to 1 and finds the waiting one. The adapter sees a failure with an equal input, and stays at 0.

**Fix.** Checkpoints record the owners of their [slots](../../slots-for-subgraphs.md), and a resumption takes its owner's latest one.

**Cost.** The account of the slots lists it.

**Test.** `test/cases/adapters/resumption-meets-failed-attempts-subgraph.py`.
