# A TypeScript write whose answer broke off got a new key

Status: fixed.

Found by a tester of the adapters. The tool sent the write again, and the API got two orders.

**Cause.** A write counted as settled by its status alone.

**Fix.** The key is given back when a read of the body fails. Asking later whether the stream had failed was rejected: a timeout that fires after a caller has ignored the body would make its true repeat a replay.

**Cost.** The body is copied once more.

**Test.** `test/cases/adapters/broken-answer-doubles-write.py`.
