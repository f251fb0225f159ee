# The retry of a redirected request gets `KEY_REUSED` once its root is archived

**Found by** a tester of the proxy's redirects. A request followed a 307 and committed, its root left for the archive, and the unchanged retry went to another node. 0.4.0 answers the same.

**Cause.** By reading: [the location is kept out of the archive](redirect-query-in-archive.md), so the proxy finds no move to repeat.

**Open, and not tried.** The note still shows that the request was redirected, so the key's receipt could be given with `ANSWER_UNAVAILABLE`.

**Test.** test/cases/proxy/retry-after-307-of-archived-root.py.
