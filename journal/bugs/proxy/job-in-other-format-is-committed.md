# A queued job was committed if its answer was XML, a list, or trimmed

Status: fixed. [The proxy's last case](../../proxy-small-stalls.md) followed later.

**Found by** a tester of the proxy. With `--job-url '/tasks/{id}'`, an agent sent `Accept: application/xml`. The write's 201 described a queued job, and the revoke was acknowledged before the job ran.
`?fields=name` did the same.

**Cause.** The proxy took an answer without the URL's fields for proof that there was no job. But the agent chooses the answer's format, and often its fields.

**Fix.** Where the job's URL is made of fields, a write's success is a job unless it has a final status, or the owner has named the call in `--job-never`.
Without the fields it cannot be followed, and stays open. Its reference now says that it was a success, so that a later `--job-never` ends it. Before, only a person could.

**Failed attempts.** The first fix only took a body that is no JSON object for unread, and left `Prefer: return=minimal` out of the request. `?fields=` got past both.
Counting only requests with a query would miss GraphQL, which chooses its fields in the body.

**The fix broke four things**, which a second tester found.

| what | fix |
|---|---|
| The resolver was now asked about answered writes. Its `refused` or `failed` denied a success that the proxy had seen, and a retry doubled the effect | Neither ends such a permit. A job that only the resolver's answer names is presumed, so its refusal is `unknown`. The example's resolver no longer calls a 303 `refused` |
| A resolver's bare `committed` needed a person | It is taken at its word again. An agent cannot choose that it is bare |
| A client that followed a write's 303 with its key got 409 | The proxy looks for the redirect after `IN_PROGRESS` too |
| `--job-never` did not end a 301 or a 302 | The reference says that it was one, and it ends as `unknown`. The first try missed one whose job can be followed |

After a 202 a resolver's `failed` still frees the key. A tester doubled an order so, with a resolver that lied. It stays, since voiding a queued job is what a resolver is for.

**Until that later fix.** `--job-never` ends no permit whose operation was shortened, since the rest of the path could have `..` in it. Later calls are judged whole. test/cases/proxy/job-never-leaves-permits-open.py shows it.

**Cost.** At such a service the owner must name every plain write, and not only those that answer with an id. Until then each leaves a permit open, which holds a revoke and counts towards its root's limit.

**Tests.** `TestAWriteWhoseAnswerShowsNoJobWaitsForItsOwnersWord`, `TestAResolverCannotDenyASuccessThatTheProxySaw` and `TestARedirectThatMayHideAJobCanBeFollowedAndNamed`.
`TestFieldsAreFoundMissingOrUnknown` and `TestAnAnswerThatTheResolverFindsStillStartsItsJob` had asserted the guess, and now assert the safer result. So had a row of `TestWhatStartsAJob`, which moved to the first test.
