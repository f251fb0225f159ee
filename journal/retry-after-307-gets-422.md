# A retry after a followed 307 gets `KEY_REUSED`

Found by a tester of the proxy. A client followed a 307 with its key, and the order committed. The unchanged retry got 422, and never the first answer.

**Cause.** The 307 frees the key, and the followed request takes it for good, with the other path's digest.

**Open.** No fix was tried. The 307 could be kept as the answer for its own digest.
test/cases/proxy/retry-after-307-gets-422.py shows it.
