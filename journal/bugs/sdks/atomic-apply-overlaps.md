# An atomic service ran twice at once for one partition

Status: fixed.

Found by a tester of the clients. A leader stepped down during a slow `Apply` and was elected again. With a reused buffer, two receipts had another effect's bytes.

**Cause.** Runs were ordered by the leader's role, and a new role knew nothing of the old one's run.

**Fix.** An urgent job waits for those of an earlier leadership of its replica. The dropped run can still read a state that later entries have changed, and its result is thrown away.

**Cost.** The new leadership's first effects wait for that run. **Test.** `TestAnUrgentJobWaitsForAnEarlierLeaderships`.
