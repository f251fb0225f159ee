# A retry cannot get past a bad answer that its subgraph has saved

Status: open.

**Found by** a tester of the fixes to the adapters. No fix has been tried. The change that caused it stays, since this failure is loud and a failed subgraph that begins anew can double its writes in silence.

**Kind.** A write is not made, after one bad answer of a model. Today's guide describes the resumption, so this may be a cost to record.

**Promise.** A program that followed the guides of 879eaaa3 keeps working.

**Trigger.** A subgraph's first node asks a model, and its second raises for a bad answer. The calling node has a retry policy.

**Seen.** In every run on 09e4ef39, and the control passes. In both languages the model is never asked again, and the retries run out.

**SDKs of 879eaaa3.** They pass this script, so it is a regression.

**Cause.** A failed subgraph with an equal input always resumes, here at the node that checks. 8cbbb217 mended only the case where the caller does the check.

**Test.** test/cases/adapters/retried-subgraph-keeps-its-bad-answer.py, which is expected to fail.
