# A request without a token lands after a suspension if observe mode was turned off first

Status: fixed.

**Found by** a tester of the proxy. The API had a whole request without a token. Observe mode was turned off, and the service was suspended. That succeeded in half a second, with no warning. The request then landed, and its caller got 201. Once a suspension succeeds, nothing may commit at the service.

**Cause.** `outlastPasses` waited only if the service was still observed, and the end of observe mode does not wait for answers. The nodes still knew that the request was under way, and nobody asked them.

Release 0.6.0 has it too, since it waited for no such request.

**Fix.** A suspension asks the nodes about every service that was ever observed. If the mode is off, it waits for no lease and no pass, since the end of the mode has done that.

**Cost.** The suspension of such a service takes a second if a node is silent. For a service that was never observed, no node is asked.

**Test.** [The case](../../../test/cases/proxy/observe-off-hides-call-from-suspension.py).
