# A person settled a finished MCP call, and its helper acted after the acknowledgement

Status: fixed.

**Found by** a tester of the gateway. A call in a root's own process ended after the fence and left a helper, while a rebound sibling had a long call there.
The revoke named only the call's permit, and a person truthfully settled it. The certificate was quiescent, and the helper acted on. 0.4.0 has this too.

**Cause.** Such a call got no spare hold, on the wrong guess that a root's own process can be killed at once. The kill waits for the other calls there,
and a fenced root gets no new hold. So the call's own permit was the only cover.

**Fix.** Every call with effects gets its spare before it is sent. The guess about which calls need one is gone, and so is the kill of a task that could get none.
To mark the call's permit when its helper is seen would leave a window before the mark.

**Cost.** Each call with effects to a stdio server takes a second admission and settlement, and shows a second permit. If the gateway and its lock file are lost, a person settles both.
`--no-helpers` avoids it.

**Tests.** `TestAPersonsSettlementUncoversNoHelper`, in guard/mcpguard: the cases beside a rebound sibling's call.
The same tester saw that its cases of a task after a fence all used a shared process, so they passed with no spare at a root's own. The new cases cover that.
Two older cases described the former mechanism. One now expects a hold and no helper after the acknowledgement, not a kill before the answer. The other counts the spare.
