# The read after a long 303 got 422 at another proxy

Status: fixed.

**Found by** a tester of the proxy. The 303 had a body of 100 kB.

**Cause.** A receipt kept nothing of a long answer, so only the first proxy knew the location.

**Fix.** The receipt keeps such a redirect's status and location. A replay of the write still gets 424.

**Test.** [The case](../../../test/cases/proxy/long-303-gets-422-elsewhere.py), and `TestTheReadAfterALong303CanGoToAnotherProxy`.
