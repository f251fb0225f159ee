# The manual's nginx configuration sent a call twice

Status: fixed.

**Found by** a tester of edges. An edge died during a `DELETE` without a key, and the API carried it out twice.

**Cause.** By default nginx sends such a request to the next server, and the second edge gave it a new key.

**Fix.** The example has `proxy_next_upstream off`.

**Cost.** A refused connection is not tried at another edge either, so its caller gets 502. No value of the directive separates the two.

**Test.** [The case](../../../test/cases/edges/nginx-example-sends-call-twice.py).
