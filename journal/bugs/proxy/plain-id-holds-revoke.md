# A plain resource with an id such as an address held its revoke

Status: fixed.

**Found by** a tester of this release's fixes to the proxy. `{"id": "ada@example.com"}` stayed open for a person.

**Cause.** [Following answers with no status](job-with-no-status-yet.md) distrusted a 404 for any id that had to be escaped.

**Fix.** Only a slash makes it doubtful, and 400 and 422 count as 404 does. An id with a slash still waits for a person.

**Test.** `TestWhatStartsAJob` in guard/httpguard.

**Later** that first question was removed, since it could [miss a job](job-with-no-status-yet.md). The owner names such calls in `--job-never`.
