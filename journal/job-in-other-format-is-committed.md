# A queued job was committed if its answer was XML, a list, or trimmed

**Found by** a tester of the proxy. With `--job-url '/tasks/{id}'`, an agent sent `Accept: application/xml`. The write's 201 described a queued job, and the revoke was acknowledged before the job ran.
`?fields=name` did the same.

**Cause.** The proxy took an answer without the URL's fields for proof that there was no job. But the agent chooses the answer's format, and often its fields.

**Fix.** Where the job's URL is made of fields, a write's success is a job unless it has a final status, or the owner has named the call in `--job-never`.
Without the fields it cannot be followed, and stays open. Its reference now says that it was a success, so that a later `--job-never` ends it. Before, only a person could.

**Failed attempts.** The first fix only took a body that is no JSON object for unread, and left `Prefer: return=minimal` out of the request. `?fields=` got past both.
Counting only requests with a query would miss GraphQL, which chooses its fields in the body.

**Cost.** At such a service the owner must name every plain write, and not only those that answer with an id. Until then each leaves a permit open, which holds a revoke and counts towards its root's limit.

**Tests.** `TestAWriteWhoseAnswerShowsNoJobWaitsForItsOwnersWord`. Three older tests had asserted the guess, and now assert the safer result:
`TestWhatStartsAJob`, `TestFieldsAreFoundMissingOrUnknown` and `TestAnAnswerThatTheResolverFindsStillStartsItsJob`.
