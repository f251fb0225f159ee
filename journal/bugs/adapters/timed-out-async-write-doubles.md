# A Python write that asyncio had timed out got a new key

Status: fixed.

Found by a tester of the adapters. The tool sent the write again, and the API got two orders.

**Cause.** The call's thread decided whether to keep the key, and it went on to succeed after its caller had left.

**Fix.** The caller's own task takes the key, and gives it back after any exception. The thread does neither.

**Cost.** None.

**Test.** `test/cases/adapters/timed-out-async-write-doubles.py`.
