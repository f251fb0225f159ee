# After a swap of volumes was undone, the authority refused its own disk

Status: fixed.

**Found by** a tester of the operator's tools, who swapped the volumes of the authority's nodes and the sinks for one start. Afterwards the whole authority was down, and the refusal offered an empty directory.

**Cause.** [The first fix](other-nodes-disk-panics.md) refused in one direction. The sink ran on the authority's disk and made a store there, which the authority cannot run.

**Fix.** Before it reads the log, a node also refuses a disk that has none of its groups, and one of a kind that it has never held and that its settings do not allow. That covers the sinks of two services too.
The refusal names the store, and says to erase nothing. So do those for another cluster's disk.

To refuse every store that the settings do not allow would stop a node on its own disk, if an earlier release had let another node add stores to it.

**Cost.** A swap between kinds of node no longer mends itself from the peers.

**Limits.** A disk that has already got an atomic service's store is still refused. Move the store that the refusal names out of it. A node that runs both the authority and a service still starts on a disk with only one of them.

**Test.** `TestANodeRefusesTheDiskOfAServiceThatItDoesNotRun`.
