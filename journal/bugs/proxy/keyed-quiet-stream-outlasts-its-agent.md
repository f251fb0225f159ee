# A quiet stream with a key is not cut off a minute after its agent has gone

Status: fixed.

**Found by** a tester of the HTTP proxy. At a service with `--reads-have-no-effects`, an agent opened a subscription with a key, got one event and went. After 70 s the stream and its permit were still open, and the agent's reconnection got `IN_PROGRESS`. Without a key the stream was cut off after a minute, as docs/guides/apis.md promises for any such read.

**Cause.** For a keyed call, `act` in guard/httpguard/forward.go begins the grace only when more data arrives after the agent has gone. A quiet stream so lasts until the service's timeout.

By reading, release 0.6.0 also leaves a quiet stream to the timeout.

**Fix.** Once the body has begun, the grace begins when the agent goes.

**Cost.** Such a read that sends a part of its body, loses its agent and then pauses for over a minute is cut off, so its retry runs again. An answer whose body has not begun is still kept for the retry.

**Test.** [The case](../../../test/cases/proxy/keyed-quiet-stream-outlasts-its-agent.py).
