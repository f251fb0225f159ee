# A withheld stream stayed open and dropped its events

Status: fixed.

**Found by** a tester of the proxy. After two sinks had paused for 18 s, an agent lost 95 events and saw no error.

**Cause.** The proxy broke the agent's connection only at the upstream's end, which a subscription never has.

**Fix.** The relay hangs up as soon as the answer is withheld, and the proxy reads on for the permit, as it does when an agent has gone.

A node closes the socket, and does not hijack it, because a server that shuts down would then not wait for the permit. An embedded proxy on a plain HTTP/1 server has to hijack.

**Test.** [The case](../../../test/cases/proxy/withheld-stream-stays-open-and-silent.py), and `TestAStreamThatIsWithheldBreaksOff`.
