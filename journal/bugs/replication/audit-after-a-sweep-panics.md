# A leader could panic when a sweep ended during its look at the store

Status: fixed.

**Found by** the simulator, at seed 3000000001 of `TestSeedsThatChangeWhatARestoreNeeds`: "integer divide by zero".

**Cause.** A leader checked that it had uploaded the first batch that a restore reads, and then read its roots off the group's goroutine. If a sweep ended meanwhile, it chose among no batches.

**Fix.** It checks when it chooses. That costs nothing.

**Test.** `TestAnAuditWaitsForTheFirstBatchOfASweepThatEndsMeanwhile`.
