# A bad sector in the log kept a node from ever starting

**Found by** a tester of disks, who made one segment give `EIO`. Every start ended with that error.

**Cause.** The log returned any error of a read. Only the stores took `EIO` for damage.

**Fix.** An unreadable segment is a gap, and its file is removed and not reused. If it held the last batches, the log [has lost its end](emptied-logs-forget.md).
Taking bad blocks for zeros, as was proposed, would have passed for a torn write. An unreadable `control.state` now counts as corrupt, and is fetched again.

**Cost.** The readable batches of that segment are fetched from the other members too.

**Tests.** `TestAnUnreadableSegmentIsAGapAndIsNotUsedAgain` and `TestAnUnreadableEndIsNoTornWrite`.
