# A child acted after its parent's stop was acknowledged

Status: fixed.

**Found by** a check of clients' records. A parent and its child were rebound to one root, and the parent was stopped. The child still got permits, and the certificate called it rebound.

**Cause.** A stop took an adopted carrier only if it was a step, on the reasoning that any other has its authority from its own rebind. The promise has no such exception.
The model had no adopted descendants, and both checkers had copied the design's rule. One planted fault even required the simulator to reject the right behaviour.

**Fix.** The checkers now state the promise, and five of the simulator's scripts failed until the code followed. Its fixed random seeds passed throughout, so they do not reach these cases.
A rebind brings its carriers' ancestors to the new root (`authority/ancestry.go`). A stop takes every carrier in the manifest whose line leads to the named one, and the root then adopts no more of them.
While another root is about to stop a child along with its parent, the stop under their birth root waits, and does not call the child rebound.

| option | verdict |
|---|---|
| follow each adoption's parent | It misses a grandchild whose parent stayed behind |
| store all ancestors in each adoption | A chain of 10,000 carriers would store 50 million |
| ask the carriers' home shards at the stop | The set must be fixed in the entry that cuts it, and a silent shard would delay the cut |
| store each ancestor once in the root's record, with its parent | Chosen |

**Cost.** The rule and the new fields need cluster version 7. A root remembers up to 50,000 ancestors, and refuses a rebind beyond that.
Signed stops keep their sets, and an older rebind brought only the parent, which [the birth root makes up for in part](upgraded-stop-spares-moved-grandchild.md). Where either may have spared a descendant under a live root, the report says that it cannot tell.

**Tests.** [The case](../../../test/cases/proxy/stop-spares-moved-child.py), `TestStopScripts`, `TestAStopTakesAMovedFamilyOrSaysThatItMayHaveSparedSome`, `TestAChildThatMovedWithItsParentIsSettledByTheStopUnderEachRoot` and `model/stopfamily.pml`.
