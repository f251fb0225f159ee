# A slow read was cut off while its agent retried it

Status: fixed.

**Found by** a tester of the proxy's fixes. A keyed read took 68 s, and its client timed out after 2 s. The key then answered 424 for good.

**Cause.** [The fix for quiet streams](quiet-subscription-holds-revoke.md) took a closed connection to mean that nobody wants the answer.

**Fix.** For a call with a key, the grace begins at a fence, or when the body flows after its agent has gone.

**Cost.** A quiet stream with a key keeps its place until the service's timeout, as in release 0.6.0.

**Test.** [The case](../../../test/cases/proxy/slow-read-is-cut-off-while-its-agent-retries.py).
