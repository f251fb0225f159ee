# In a rolling upgrade, an old leader could not follow a newer proxy's job

Status: fixed.

**Found by** a tester of the proxy. If a job's URL had a query, its revoke waited until the partition's leader of 0.3.0 had been upgraded too.
Under a leader of 0.4.0, so did a job that only an answer's fields suggest.

**Cause.** Newer proxies keep the query in the private part of the reference, and 0.3.0 takes all of it for the path. Only a partition's leader followed its jobs.

**Fix.** Below cluster version 5, each upgraded proxy follows the jobs of every partition. Other permits are still left to the leader.
We first looked for a reference that both releases can follow. There is none that keeps the query out of the ledger, but the leader need not be the one that follows.

**Cost.** Until the upgrade ends, each node may ask for a job's status. An upgraded proxy lists every partition, so one that has no leader delays its resolver by up to 1.5 s.

**Test.** `TestDuringAnUpgradeEveryProxyGetsTheJobsThatAnOldLeaderCannotFollow` in internal/server/sinkapi.
