# A delegate that is named after the job's attempt gets INVALID in the retry

Status: fixed. The guide no longer advises such a name, and [it is now refused at once](../../a-subgraph-keeps-its-owner.md). The rest describes the time before that.

**Found by** a tester of the adapters, in Python and TypeScript. The guide of queues advises a `delegate` whose name has the attempt's number, and advises to resume a thread. A node did both. Its subgraph failed once before any write, and the retry waited 10 s and got `INVALID`, so the order was never made.

**Cause.** The failed attempt's slot has not ended, and its owner never returns. The check for renamed delegates treated a subgraph that has failed, and has written nothing, like one that waits for a person.

The SDKs of 0.6.0 and of c204225b order once. The check came with e79ad46c and 6bd38665.

**Fix.** The refusal of a new delegate was undone, so its subgraph begins at once.

**Cost.** A renamed delegate's subgraph [begins anew](renamed-delegate-restarts-subgraph.md) again.

**Test.** [The case](../../../test/cases/adapters/attempts-delegate-is-refused.py).
