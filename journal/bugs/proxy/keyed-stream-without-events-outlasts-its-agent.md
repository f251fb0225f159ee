# A keyed stream that has sent only its headers outlasts its agent

Status: fixed.

**Found by** a tester of the HTTP proxy. At a service with `--reads-have-no-effects`, an agent opened a subscription with a key, got its headers, and went. The API sent no event. The stream was still open 70 s later, and keeps its place until the service's timeout. The changelog says that a read's quiet stream with a key is cut off a minute after its agent has gone, like one without.

**Cause.** Only `exchange.Write` calls `mindAgent`, and `CopyMasked` writes nothing until its first read of the body has returned.

Release 0.6.0 has it too.

**Fix.** The headers of a `text/event-stream` count as the beginning of the stream. Any other answer whose body has not begun is still [kept for its agent's retry](slow-read-is-cut-off-while-its-agent-retries.md), since nothing tells it from a slow read.

**Cost.** A keyed read that answers with such headers, loses its agent and takes over a minute more is cut off, so its retry runs again.

**Test.** `TestOnlyASubscriptionIsCutOffBeforeItsBodyOnceItsAgentHasGone` and [the case](../../../test/cases/proxy/keyed-stream-without-events-outlasts-its-agent.py).
