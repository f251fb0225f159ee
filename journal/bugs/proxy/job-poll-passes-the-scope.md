# An agent had the proxy poll a path outside its scope

Status: fixed.

**Found by** a tester of the proxy. The API redirected a write to a path that the agent chose. The proxy then sent `GET /admin/users/7?_method=DELETE` with the credential 36 times.

**Cause.** A job's URL only had to be below the upstream's.

**Fix.** A permit at a service with jobs keeps its carrier's scope. Every poll, of a recorded job or a found one, passes `checkPoll`: the scope and `--allow` must cover it, and its query may have no override.
A carrier that may only write must still have its job followed, so the owner can name the jobs' paths in `--job-allow`. A `--job-url` that is a path names them already.

**Cost.** Where agents may not read their jobs, and a header or a field names the URL, revokes wait until the owner gives `--job-allow`, which needs cluster version 7. A permit that 0.6.0 opened has no scope, so its poll is checked only against `--allow` and for overrides.

**Rejected.** Checking only the query would pass the case, and leave the path open. Giving up after one answer without a status would still send that one request.

**Test.** [The case](../../../test/cases/proxy/job-poll-passes-the-scope.py), and `TestTheProxyPollsOnlyWhatTheAgentOrTheOwnerAllows`.
