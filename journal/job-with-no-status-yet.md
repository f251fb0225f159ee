# A job whose status was still null or absent was `committed`

**Found by** a tester of the proxy, with an answer like `{"id": 7, "conclusion": null}`. The revoke was acknowledged before the job ran.

**Cause.** A status that could not be read as text counted as "no job".

**Fix.** A status of `null` or `""` is an unfinished one. An answer with no such field is what every plain resource looks like, so it depends on `--job-url`:

- With a path, the job is asked for there at once. A 400, 404 or 422 makes it `committed`, unless the id has a slash.
- With a whole URL from the answer, asking would only show the same resource again. It is a job only if its status is a boolean, which many APIs leave out while false.

[Only that first question counts](running-job-ends-at-a-400.md). Keeping every such answer open was rejected: each write at an API that has both jobs and plain resources would have needed a person, with no setting to end that.

**Cost.** With a path, a plain resource's answer waits for one more request. If its id has a slash, its revoke waits for a person.

**Still open.** A job with no status field is missed if its URL answers 404 at first, or if it is named by a whole URL and its status is text.

**Test.** `TestWhatStartsAJob` in guard/httpguard.
