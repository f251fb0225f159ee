# A write whose 303 led to a 404 got a new key

Status: fixed.

Found by a tester of the clients. The tool sent the write again, and the API got two orders.

**Cause.** The read's outcome, `refused`, was taken for the write's.

**Fix.** A failure after a redirect settles nothing, so the key is kept.

**Cost.** None.

**Test.** `test/cases/adapters/failed-read-after-303-doubles-write.py`.
