# A run hung on a paused proxy, although it knew two healthy ones

Status: fixed.

Found by a tester of the adapters. Some runs had made no write after 100 s.

**Cause.** A proxy was left only after a failure, which took minutes.

**Fix.** After 3 s the SDK sends the proxy `OPTIONS *`, which never reaches the API. If that has no answer for 3 s and another proxy answers, the attempt counts as unknown, and a request with a key goes to the next proxy. A call that its signal ends also moves on.
Sending a copy of each slow request was rejected, since it cannot help a read, and every long call of a model would get a refusal.

**Cost.** A slow request causes a ping every few seconds, and in Python each request has a thread if there are several proxies.

**Test.** `test/cases/adapters/paused-proxy-hangs-runs.py`.
