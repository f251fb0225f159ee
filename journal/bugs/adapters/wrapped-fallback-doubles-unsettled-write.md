# A failed write that a second wrapped function sends again gets a new key, and acts twice

Status: fixed.

**Found by** a tester of the adapters. A node ordered through one function that was wrapped in `fenced_node`. The API stored the order and answered 500, and the function returned a failure. The node then sent the same request through a second wrapped function, its fallback. The API, which obeys idempotency keys, got another key and stored a second order. Both languages do this. The guide says that a request which fails and is sent again keeps its key. [The fix that brought this](wrapped-router-shares-its-nodes-keys.md) names the cost for a write that had an answer, but not for one that is unsettled.

**Cause.** Since f70e17c9, `count_writes_after` and `countWritesAfter` copy the earlier function's counts, but not its order's unsettled writes. So the repeat does not find the number that was given back, and takes the next.

It is new since f70e17c9. With the SDKs of 0.6.0 and c204225b the API has one order.

**Fix.** A wrapped function takes on the earlier one's unsettled writes with its counts, so a repeat has the same key, as it has within one function.

**Cost.** None.

**Test.** [The case](../../../test/cases/adapters/wrapped-fallback-doubles-unsettled-write.py).
