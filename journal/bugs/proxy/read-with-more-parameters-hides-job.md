# A read that started a second job was taken for a poll of the first

Status: fixed.

**Found by** a tester of the proxy. `GET /export` and `GET /export?to=partner` each started a job. The revoke was acknowledged while the second ran.

**Cause.** A poll may have further parameters, such as how long to wait. The same leeway was given to the URL that the answer named, and to a read whose answer named none.

**Fix.** A read is a poll only if its answer names the very URL of an open job, or names none and the read asked for that very URL. Any other is followed as a job of its own.
The leeway stays if `--job-url` is a path with fields, since the id in it then says which job is meant.

**Cost.** A poll with further parameters, whose 202 does not name the job, stays open until the job ends.

**Test.** `TestAReadWithAParameterMoreIsNoPoll` in guard/httpguard.
