# Going back to an upstream lost its credential file and its jobs

Status: fixed.

**Found by** a tester of the proxy. After `--upstream A`, `--upstream B` and `--upstream A` again, A's open job was polled with B's key, and the revoke hung.

**Cause.** `changeUpstream` took only the resolver from what the service remembered of A, and dropped the rest.

**Fix.** It brings back the credential file and the jobs too, unless they are given or `--replace` is. It costs nothing.

**Test.** `TestEachUpstreamKeepsItsOwnCredentialAndJobs` in internal/core/control.
