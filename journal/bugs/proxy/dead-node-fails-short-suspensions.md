# With a dead node, an observed service's suspension with a short wait never succeeds

Status: fixed.

**Found by** the fixer of [the brief pause](briefly-paused-proxy-escapes-suspension.md). With one node dead, `suspend --service --wait 400ms` exited 3 each time that it was repeated. Calls that repeat one `requestId` succeed after about 12 s.

**Cause.** Each command has a new request id, which makes a new control state. The suspension waits for the leases on every state before the newest, and not only for those from before the service was suspended.

Release 0.6.0 has it too.

**Fix.** From cluster version 7 the control state has the step since which the same services have been suspended. A node waits only for the leases from before it learnt of that step.
Comparing two states' lists would not do, since a node can miss a resume between them.

**Cost.** One more field in the control state.

**Test.** [The case](../../../test/cases/proxy/dead-node-fails-short-suspensions.py).
