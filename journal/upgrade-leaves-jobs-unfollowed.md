# In a rolling upgrade from 0.3.0, an old leader cannot follow a newer proxy's job

**Found by** a tester of the proxy. If a job's URL has a query, its revoke waits until the partition's leader has been upgraded too.

**Cause.** Newer proxies keep the query in the private part of the reference. Release 0.3.0 knows no such part, and takes all of it for the path.

**Not fixed, because no form serves both.** Release 0.3.0 asks for exactly the text that it later files in the ledger. So any reference that it can follow puts the query,
which may be a signed URL's secret, into rows that never change. Its void scopes likewise have no room for the tenant, without which the answer may be another tenant's.
The wait ends with the upgrade, and gives no wrong answer. An upgrade from 0.4.0 does not have it.
