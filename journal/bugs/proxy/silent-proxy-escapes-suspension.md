# A request without a token lands after a suspension if its node stays silent

Status: fixed.

**Found by** the fixer of [the brief pause](briefly-paused-proxy-escapes-suspension.md). A node is paused throughout a suspension, while its own proxy has a request without a token under way. The suspension succeeds, and the request then lands.

**Cause.** Only that node knows of the request, and the others cannot tell a paused node from a dead one. A suspension waits about 12 s for a silent node, or 1 s if observe mode is off by then.

Release 0.6.0 has it too, since it waited for no such request.

**Rejected.** If a suspension waited for every node, a dead one would hold it for good. A fix needs a replicated record of each such request, as for a permit. That has not been tried.

**Test.** [The case](../../../test/cases/proxy/silent-proxy-escapes-suspension.py), which is expected to fail.

**Later.** The suspension of a service that has been observed [is forced](../../observe-mode.md#a-suspension-no-longer-counts-such-requests) until a person confirms the end of such requests.
