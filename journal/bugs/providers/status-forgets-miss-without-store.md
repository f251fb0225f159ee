# `status` forgot a missed signal while the store was down

Status: fixed.

**Found by** a tester of the core. With the store down and the authority's nodes restarted, `status` no longer named a provider's signal that had not been acted on. It was never released.

**Cause.** [The reports had moved to a shard's audit log](../archive/restore-drops-signal-reports.md), whose blocks leave for the archive. With `afterMs` under an hour, the search for the last hour's misses began in such a block, and never got past it.

**Fix.** That search skips the blocks that have left. That alone would lose a miss that is in one, so a block with a miss stays on the nodes for the hour.

**Cost.** After a miss, the first shard's audit log leaves no sooner than it does by default. `ListAudit` has one more field.

**Test.** `TestARecentMissIsReadWithoutTheArchive`.
