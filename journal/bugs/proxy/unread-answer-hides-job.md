# An answer that the proxy had not kept hid its job

Status: fixed.

**Found by** a tester of the proxy. A write's 200 described a queued job, and was `committed` at once if the revoke made the proxy drop the body, if the body
was withheld, or if it had over 8 MiB. The revoke was acknowledged while the job was queued. A gzip answer did the same.

**Cause.** The proxy looked for a job in the agent's copy of the answer, and took "cannot read it" for "no job".

**Fix.** The fields are read from the upstream's own bytes as they pass, decoded and before masking, by a scanner that needs no memory for the rest.
It answers yes, no or unknown, and unknown leaves the permit open. A job's path that quotes the credential is kept out of the ledger.
Buffering the body was no fix: every answer over the buffer's size would have waited for a person.

The same mistake was in four more places. S3's errors inside a 200 and its stale tokens were judged by the agent's copy. S3's empty 200 to a copy or a
completion, which has broken off, was `committed`. A success whose upload was cut short ended as `unknown` although it named a job.
Polls lacked the request's version header, so a versioned API could answer 404.

**Cost.** With a job's URL made of fields, each write's answer is scanned. One that is no JSON object, or has another encoding than gzip or deflate, cannot be followed. [Missing fields no longer mean "no job"](job-in-other-format-is-committed.md).

**Tests.** In guard/httpguard: `TestAnAnswerThatTheAgentCannotHaveStillShowsItsJob`, `TestAnUploadThatIsCutShortMayStillStartAJob`,
`TestFieldsAreFoundMissingOrUnknown` and `TestS3sAnswers`.
