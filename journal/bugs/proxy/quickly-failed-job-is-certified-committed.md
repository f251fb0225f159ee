# A job that had already failed in its first answer was certified as committed

Status: fixed.

**Found by** a tester of the proxy's clients. A write got 201 with a status named in `--job-unknown`, and the certificate said `quiescent` with one effect. The same status in a poll gave `indeterminate`.

**Cause.** `withJob` and `followFound` asked only whether the status was final, and then kept the outcome of the HTTP status. [An earlier fix](found-202-with-refused-status-is-committed.md) had mended this for a found 202 alone.

**Fix.** Such a success ends as `unknown`, whether it arrives or a resolver finds it, and replays get its answer. A call in `--job-never` stays `committed`.
The first idea was to take the status's own outcome. That is wrong for `--job-refused`: a write that cancels another job answers with such a status, and has had an effect.

**Cost.** A plain write whose answer happens to have such a status is `unknown` until the owner names the call in `--job-never`.

**Tests.** `TestAWriteWhoseOwnAnswerShowsAFailedJobIsNotCommitted` and `TestAFoundSuccessThatShowsAFailedJobIsNotCommitted` in guard/httpguard, and test/cases/proxy/quickly-failed-job-is-certified-committed.py.
