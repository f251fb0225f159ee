# A sink with no replica refused its own disk after a swap was undone

Status: fixed.

**Found by** a tester of [the refusal of another kind of node's disk](own-disk-refused-after-swap.md). An added sink's volume and an authority node's were swapped for one start. Put right, the sink exited.

**Cause.** Its disk had no store, so the authority node took it for an empty one, and added its own. No mark on a disk named a node.

**Fix.** Each start leaves an empty file with the node's id, and a hash of the kinds of group that its settings allow (`internal/replica/host/user.go`).
A node refuses a directory that has no store, if both differ from its own. So nothing is added to the sink's disk. A directory with stores is judged by those, as before.

**Not chosen.** Letting the sink start on a disk that names it, whatever has been added. A node cannot open the store of an atomic service that it does not run, so that would cover only some swaps.

**Cost.** The used directory of a node with no replica cannot be given to another kind of node. Earlier releases pass over the file.

**Limit.** A directory has no mark until its node has started once on this release. If it is swapped at that very start, give the sink a new one, which loses nothing of its own.

**Test.** `TestTheDirectoryOfAnotherKindOfNodeIsRefusedThoughItHasNoReplica`.
