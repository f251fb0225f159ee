# A restored audit log lacked its first events, and an incident crashed the shard

Status: fixed.

A tester of the archive found it. A block was set and lifted before the archive began. After a restore an incident named the wrong root, and `GetIncident` panicked two nodes.

## Cause

A shard without roots or standing blocks counted as empty, and made no first sweep. Its later events were then read by their place in a list that was too short.

## Fix

From version 5 a shard is empty only if it has no audit event and no record of a block. Every group also sweeps when it rises to version 5, which mends the archives of 0.4.0.
In a log that was restored with such a gap, each missing event is listed as `lost`, so the others keep their numbers.

## Cost

One sweep for each group at the upgrade.

## Tests

`TestARestoreHasTheAuditLogFromBeforeTheArchive` and `TestAnIncidentNamesItsRootWhenAnOldArchiveLacksEvents`.
