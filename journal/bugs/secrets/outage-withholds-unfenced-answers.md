# In observe mode, a service without a secret loses its answers while most sinks are away

Status: open.

**Found by** a tester of the proxy's fixes. Two of three sinks were paused during a request without a token, and its 201 became 424. Release 0.6.0 passed it.

**Cause.** [An answer could show a service's first secret](open-stream-shows-first-secret.md), so such answers now need news from the witnesses.

**Why it is open.** A proxy without news cannot tell paused sinks from a partition, behind which the others have begun to send a first secret. Passing the answer would bring back the leak, which is worse.

**Test.** [The case](../../../test/cases/proxy/outage-withholds-unfenced-answers.py).
