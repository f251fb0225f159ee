# `archive set` took a refused API key for a cluster that is down

Status: fixed.

**Found** by a tester of the operator's tools. In an old copy with a revoked key it undid a rotation on a running cluster.

**Cause.** `checkPlanIfUp` passed over every error.

**Fix.** `UNAUTHENTICATED` and `FORBIDDEN` refuse the command. When it goes on unchecked, it says so.

**Cost.** While the cluster is up, `archive set` needs a key that may read its health.

**Test.** `TestAnOldCopyOfTheDirectory`.
