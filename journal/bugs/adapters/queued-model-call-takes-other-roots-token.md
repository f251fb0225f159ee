# A model call that waited in LangChain's queue was sent with another root's token

Status: fixed.

Found by a tester of the adapters. With `maxConcurrency`, a revoked root's request reached the API under a live root, and a live root's run got `REVOKED`.

**Cause.** A model's caller has the same kind of queue as [callback handlers](callback-handler-takes-other-roots-token.md).

**Fix.** The same binding covers it, so `maxConcurrency` works and need not be refused.

**Cost.** None.

**Test.** `test/cases/adapters/queued-model-call-takes-other-roots-token.py`.
