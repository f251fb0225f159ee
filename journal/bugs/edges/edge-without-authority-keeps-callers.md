# An edge that reaches the sinks but no authority stays ready, so revokes behind a balancer are not made

Status: open.

**Found by** a tester of the fixes to edges. No fix has been tried.

**Kind.** Hang; the revoke is never made. A gap in 82e97abb, and no regression.

**Promise.** Clients leave an edge that cannot serve them. docs/edges.md excuses one group "since no other edge could reach it either", but here the other edge can.

**Trigger.** One partition, with an edge and the sinks on one side, and the authority and the other edge on the other. A Go client is behind the manual's nginx.

**Seen.** Every run: UNAVAILABLE after 40 s, with the root live and /readyz 200.

**Cause.** `CheckReach` (client/reach.go) is content with the leader of any group, so `silence` never grows and nobody is dismissed.

**A fix to try.** Dismiss a connection whose calls to the authority have only failed for 5 s, at a bounded rate. Otherwise list it in docs/known-issues.md.

**Test.** test/cases/edges/edge-without-authority-keeps-callers.py, which is expected to fail.
