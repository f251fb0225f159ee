# A node of the authority panicked on a sink's disk

Status: fixed.

**Found by** a tester of the core, who swapped two volumes of one cluster. The node panicked at every start, and nothing named the directory.

**Cause.** A node opens every group on its disk, also one that the map does not give it. A partition panics if its atomic service has no implementation.

**Fix.** A node refuses such a disk before it reads the log, with exit status 1, and names the directory and the group.

It refuses only what would have panicked. To refuse every group that the map does not give it would stop a node whose replica was moved while it was down. To mark a disk with its node would refuse swaps that work today.
A sink still started on the authority's disk, which [was a bug too](own-disk-refused-after-swap.md).

**Cost.** None.

**Test.** `TestANodeRefusesTheDiskOfAServiceThatItDoesNotRun`.
