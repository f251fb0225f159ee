# `--finished-within` ended the job of a call in `--job-never`

Status: fixed.

**Found by** a tester of the proxy. Such a call's 202 was lost. The revoke was acknowledged while the proxy polled the job that the resolver had found.

**Cause.** [The mark that spares a possible job](finished-within-ends-job-with-lost-answer.md) was left off those calls, though a 202 to one still starts a job.
Recording the found job would not do: with no resolver, or a slow one, nobody learns of it in time.

**Fix.** Every request at a service that follows jobs has the mark. So naming a call in `--job-never` does not let the declared time end its lost answers, whether before or after.

**Cost.** At such a service, a lost answer waits for a resolver or a person.

**Test.** `TestADeclaredTimeEndsNoRequestThatMayHaveStartedAJob` in guard/httpguard. It had required that such a call, with a broken 202, be ended.
