# An old copy of the directory sent new nodes to the archive's old place

Status: fixed.

**Found by** a tester of the operator's tools. `service add` ran in a backup from before `archive set`. Its nodes moved rows to the old place, which was then deleted, and an export had 0 of 3 confirmed payments.

**Cause.** The check of a directory compared keys alone.

**Fix.** Each node reports its archive's place. `node add`, `service add` and `archive set` are refused if a node has a place that is not the plan's, the one that the plan is leaving, or the one being set. `--accept-loss` skips the check, since the nodes may then be at any lost place.

**Cost.** One more field in a node's status.

**Test.** test/cases/archive/old-copy-adds-service-at-old-archive.py and `TestAPlanFromBeforeTheArchiveMovedIsRefused`.
