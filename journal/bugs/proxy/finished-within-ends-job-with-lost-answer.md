# `--finished-within` ended a running job whose 202 was lost

Status: fixed.

**Found by** a tester of the proxy. The 202 broke off, or the proxy was killed before it came. The permit ended as `unknown`, and the revoke was acknowledged while the job ran.

**Cause.** [The declared time spared a job](finished-within-ends-running-job.md) only once a whole answer had named it.

**Fix.** The admission says that the request may start a job, by a mark in its void scope, and the declared time ends no such permit. Earlier releases drop the mark, and a leader of one still ends the permit.

**Cost.** At a service with `--job-url`, the declared time covers no call, [not even one in `--job-never`](finished-within-ends-found-job-of-job-never.md). A lost answer waits for a resolver or a person.

**Test.** `TestADeclaredTimeEndsNoRequestThatMayHaveStartedAJob` in guard/httpguard.
