# A report counted shared survivors twice

Status: fixed.

**Found by** reading, after [the same mistake in the console](console-untruths.md). Two revoked roots shared twelve rebound carriers, and the summary counted fourteen.

**Cause.** An epoch names only its first survivors, and only named ones were counted once.

**Fix.** The report's list of shared carriers identifies the others. Where it cannot, as when the cluster did not give the list, the count stays an upper bound.

**Cost.** None.

**Test.** `TestASharedSurvivorThatNoEpochNamesCountsOnce` and `test/cases/leads/summary-counts-survivors-twice.py`.
