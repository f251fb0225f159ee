# A suspension succeeded although a lost cluster's call was open

Status: fixed.

**Found by** a tester of disks and backups. A service was added after the last backup, and added again to the restored cluster. Its suspension was acknowledged, with nobody's word on the lost calls.

**Cause.** Only restored partitions were in doubt.

**Fix.** In a restored cluster, the first partitions of every external service are in doubt. From version 7 the control group keeps the word `--all-lost`, which then covers later services too.

**Cost.** A cluster that 0.6.0 restored needs `--all-lost` once more for the services that were added since.

**Rejected.** The restore could name the missing services from the keys in `--trust`. But a trust file from the same backup lacks them too.

**Test.** test/cases/disks/suspension-misses-lost-services-call.py and `TestAServiceAddedAfterARestoreMayHaveLostCalls`.
