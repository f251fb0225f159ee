# A retry after a 307 that led to a job never got its answer

Status: fixed in part.

**Found by** a tester of the proxy. A retry from the first URL got `IN_PROGRESS` for as long as the job's permit was open.

**Cause.** A 307 was given again only after `KEY_REUSED`, which the sink does not say while the key's permit is open.

**Fix.** A proxy gives the request's 307 again after `IN_PROGRESS` too, if [the key has an answer](repeated-307-says-not-processed.md).

**What is left.** A `multipart/related` retry with a new boundary gets 422.

**Test.** `TestAKeyIsKeptThroughMixedRedirectsAndIntoAJob` in guard/httpguard.
