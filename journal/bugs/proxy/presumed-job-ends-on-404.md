# A 404 ended a job that was still running

Status: fixed.

**Found by** an earlier trial with a job whose id had a slash. A write's 200 with an id and an unfinished status was followed, and a 404 at the job's URL made it `committed`.

**Cause.** The 404 was taken for proof that the answer had described a plain resource. It also comes from an id that the API spells otherwise, or a job that is not listed yet.

**Fix.** It decides nothing, also if the answer had [no field for a status at all](job-with-no-status-yet.md).

**Cost.** A plain resource that has the same fields as a job holds its revoke for a person, until its owner names its call in `--job-never`.

**Test.** `TestOnlyItsFinalStatusEndsAJob` in guard/httpguard.
