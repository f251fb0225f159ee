# An edge whose public URL was its service's host answered 404 to every proxied call

Status: fixed.

**Found by** a tester of the fixes to edges. Release 0.6.0 did not have it. An agent would take that for its upstream's answer.

**Cause.** The public host had come to choose no service at all, to keep operators' keys from an observed upstream.

**Fix.** It chooses a service for a request with a token, and for no other.

**Test.** test/cases/proxy/public-name-answers-404-for-upstream.py.
