# A new service had two replicas of a partition on one machine

Status: fixed.

Found by a tester of the operator's tools. With `--host a,a,b,b,c,c`, one machine's failure stopped two partitions.

**Cause.** Each partition got three consecutive nodes. **Fix.** It passes over a node whose zone it already has. The leader decides this, so old logs replay as before.

**Cost.** None. Partitions that were placed so stay until they are moved. **Test.** `TestANewServicesPartitionsAreInThreeZones`.
