# A failed write gets a new key if its delegate is tried again

Status: open.

Found by a tester of the clients. The API acted and answered 502, and then got the order again.

**Cause.** Each use of a delegate's name is another carrier, and a key belongs to its carrier.

**Open.** Giving a failed delegate's number back was considered and not built. A loop that goes on to its next item looks the same as a retry, and that item would get the failed one's answers, or its stop. Put the retry inside the delegate.

**Test.** `test/cases/adapters/retried-delegate-doubles-write.py`.
