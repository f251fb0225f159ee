# A resolver's `failed` voids a write that the API had accepted with a 202

Status: fixed.

**Found by** a tester of the HTTP proxy. At a service with `--job-url /jobs/{id}`, the API answered a write with a 202 that had no id. Its resolver had no row for the queued job, and said `failed`. The revoke was acknowledged, and the certificate said `rejected, made no effect`. After a 200 with the same body, the revoke stayed pending.
The resolver is wrong here, but docs/guides/http.md promises that the proxy does not believe `refused` or `failed` about a request for which it saw a success that may have started a job.

**Cause.** `decide` in guard/httpguard/permits.go returns `errDenied` only if `outcomeWithoutJob` is not open. That holds for a 200 and for a redirect, and not for a 202, which is the surest sign of a job.

Release 0.6.0 has it too.

**Fix.** The proxy disbelieves the resolver whenever the permit records an answer that started a job or may have, with or without the `--job` flags. `TestAFindingEndsAPermitOnlyIfNoJobCanRun` has both.

**Cost.** After a 202, a resolver must report a job that has failed as `unknown` with `"noJob": true`.

**Test.** [The case](../../../test/cases/proxy/resolver-voids-accepted-job.py).
