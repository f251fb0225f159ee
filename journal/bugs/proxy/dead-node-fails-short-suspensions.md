# With a dead node, an observed service's suspension with a short wait never succeeds

Status: open.

**Found by** the fixer of [the brief pause](briefly-paused-proxy-escapes-suspension.md). With one node dead, `suspend --service --wait 400ms` exited 3 each time that it was repeated. Calls that repeat one `requestId` succeed after about 12 s.

**Likely cause.** Each command has a new request id, which makes a new control state. The suspension waits for the leases on every state before the newest, and not only for those from before the service was suspended.

Release 0.6.0 has it too. No fix has been tried.

**Test.** [The case](../../../test/cases/proxy/dead-node-fails-short-suspensions.py), which is expected to fail.
