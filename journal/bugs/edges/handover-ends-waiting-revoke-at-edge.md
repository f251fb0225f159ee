# A planned handover ended the revokes that waited at an edge as OUTCOME_UNKNOWN

Status: fixed.

**Found by** a tester who recorded a load during clean restarts. When a restarted node got its leaderships back, 7 of 16 revokes at an edge were lost, and none at a node.

**Cause.** The client left every attempt 75 ms after it learnt of a new leader. An SDK then tries again, but an edge sends a call once.

**Fix.** A call with no further attempt stays while its node answers. The client asks that node who leads, and leaves only if the node names nobody or itself, as a leader does that is cut off (`whyLeave` in client/call.go).

**Cost.** Such a call leaves a cut-off leader one question later, which is about 50 ms and a round trip.

**Test.** test/cases/record/handover-ends-waiting-revoke-at-edge.py, and `TestALastAttemptStaysWithAFormerLeaderThatKnowsItsSuccessor`.
