# A suspension that waits for a dead edge's request does not end after the minute

Status: fixed.

**Found by** a tester of the proxy. An edge was killed during a request without a token. docs/lifecycle.md says that the suspension then takes a minute. With `--wait 80s` it exited 3 after 83 s, and the same command then succeeded in 1 s.

**Cause.** The nodes forget a silent sender after a minute, but `OutlastPasses` kept every number that it had heard for the whole call. So a call that had once seen the dead sender waited to its own end, which may be 5 minutes away.

Release 0.6.0 does not have it: the suspension succeeds in 1 s.

**Fix.** The suspension forgets a sender 5 s after every node has, which leaves a living sender time to report to a restarted node. The last answer of a node that falls silent stands for a minute.

**Test.** [The case](../../../test/cases/proxy/dead-edge-holds-waiting-suspension.py).
