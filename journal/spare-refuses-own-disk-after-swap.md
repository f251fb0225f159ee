# A sink with no replica refuses its own disk after a swap is undone

**Found by** a tester of [the refusal of another kind of node's disk](own-disk-refused-after-swap.md). An added sink's volume and an authority node's were swapped for one start. Put right, the sink exited.

**Cause.** Its disk had no store, so the authority node took it for an empty one, and added its own. No mark on a disk names a node.

**Open, and not tried.** The refusal stays, since it keeps a sink from spoiling the authority's disk. The sink had no data, so a new directory loses nothing. A node's id in the disk's mark would end both.

**Test.** test/cases/operator/spare-refuses-own-disk-after-swap.py.
