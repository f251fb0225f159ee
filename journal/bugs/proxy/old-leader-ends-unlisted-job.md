# In a rolling upgrade, a 0.4.0 leader ended a job that was not listed yet

Status: fixed.

**Found by** a tester of the upgrade. An upgraded proxy left the permit of a `200 {"id": 7}` open. The partition's leader ran 0.4.0, got a 404 at the job's URL, and settled it as `committed`.

**Cause.** The reference still ended in `#presumed`, which tells 0.4.0 that [a 404 ends the job](presumed-job-ends-on-404.md).

**Fix.** The mark is now `%presumed`, straight after the path. Release 0.4.0 cannot parse that as a URL, so it asks nothing and leaves the permit open.
A mark that it drops would have kept such jobs moving. But it would then trust a refused status, which may be that of another job with the same id.

**Cost.** Such a job holds its revoke until the leader is upgraded. A proxy that still runs 0.4.0 keeps that release's bug.

**Test.** `TestRelease040CanFollowOnlyACertainJob` in guard/httpguard.
