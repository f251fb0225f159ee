# An edge ends a stream of commits to a healthy service because another service is down

Status: fixed.

**Found by** a tester of edges. A program had one gRPC channel to a healthy edge, and committed to one service on `Sink/Stream`. On the same channel it listed the ledger of a root at another service, whose nodes were down. After two such lists had failed, the edge ended the stream with `UNAVAILABLE`, and a commit that had been sent got no answer. No other edge could have served the lists.
docs/edges.md says that an edge closes a connection whose calls with an API key keep failing, but also that it does not move agents' commits or spawns.

**Cause.** Since 26bf3dec, `serveBatches` ends a stream for any reason that `whyDismiss` gives, and `failures` counts every `UNAVAILABLE` of a call with a key, whichever group it was for.

The stream stayed open at c204225b. Nobody has run the case on 0.6.0.

**Fix.** An edge ends a stream of batches only when it is cut off from all nodes. Failing calls with a key still send the channel's new calls to a new connection, and the open stream stays on the old one.

**Test.** [The case](../../../test/cases/edges/failing-service-ends-others-stream.py).
