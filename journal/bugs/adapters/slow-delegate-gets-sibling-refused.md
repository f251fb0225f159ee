# A resumed fan-out is refused if a waiting delegate is slow to reach its subgraph

Status: open. LangGraph itself does this, and the fix below was deleted when [the program began to name its writes](../../the-program-names-its-writes.md).

**Found by** a tester of the adapters, in Python and TypeScript. A resumed node ran its waiting delegate under the same name, beside a new one. The waiting one took 12 s to reach its subgraph, as it would with a slow model. The new one got `INVALID`, which told the program to keep names that it had kept, and the resumption failed.

**Cause.** The new delegate waited 10 s for the owner of the stored slot to reach its graph. It did not ask whether a delegate of that name had been entered and was still running.

The SDKs of c204225b order both items once. Those of 0.6.0 mix up the two subgraphs, and order the first item three times.

**Fix.** The refusal of a new delegate was undone, so its subgraph begins at once.

**Cost.** A renamed delegate's subgraph [begins anew](renamed-delegate-restarts-subgraph.md) again.

**Test.** [The case](../../../test/cases/adapters/slow-delegate-gets-sibling-refused.py).
