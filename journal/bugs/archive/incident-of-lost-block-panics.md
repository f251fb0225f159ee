# Showing an incident after an accepted loss killed the authority's nodes

Status: fixed.

**Found by** reading the index of cuts, while [another fix](../authority/incidents-until-counts-later-cuts.md) gave it more readers. `incident show` then killed two of three nodes in a test, one after the other.

**Cause.** The index stays on the nodes, and names each cut by its place in a block of the audit log. For a block that the archive has lost, the log answers with one event that says so. The index looked up its places in that.

**Fix.** A place that does not hold a cut is `NOT_FOUND`, with the reason. The list of incidents needs no block, and still has it.

**Cost.** None. The roots of such an incident cannot be listed.

**Test.** `TestTheAuditLogGoesOnAfterALossThatWasAccepted`.
