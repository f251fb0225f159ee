# A failed write gives its key to another that differs only by a header

Status: fixed, since [the program names its writes](../../the-program-names-its-writes.md). The rest describes the time before that.

**Found by** a tester of the adapters. With no retry or edit, a run sent the same order for three accounts, which an allowed header named. The API answered the first with 500. The order for the second account got the first one's key, waited for 30 s, and threw `IN_PROGRESS`, so neither of the other orders was made. Both languages do this. The guide gives a write its key by its place, and keeps a key only for a request that is sent again.

**Cause.** An unsettled write is kept under a digest of its service, method, path and body, and `Places.take` gives its number to the next write with that digest. The proxy's own digest also has allowed headers, ranges and conditions.

The SDKs of 0.6.0 have it too.

**Why it stays.** Only the proxy knows which headers count, since a service's owner lists them. If the SDKs counted every header, a write that is sent again with a new trace id would get a new key and silently act twice, which is worse than this error. They cannot wait for a `KEY_REUSED` either, because an open attempt's key gets `IN_PROGRESS` whatever the request. The proxy could name the headers in its answers, which has not been tried and would not help a write that got no answer.

**Test.** [The case](../../../test/cases/adapters/failed-write-gives-key-to-other-accounts.py).
