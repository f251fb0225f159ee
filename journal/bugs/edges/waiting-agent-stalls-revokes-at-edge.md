# One agent's waiting calls stalled the revokes that passed its edge

Status: fixed.

**Found by** a tester of access. An agent left 14,000 calls of `Finish` waiting. Revokes through that edge then took up to 11 s, or ended as `OUTCOME_UNKNOWN` with the root still acting.

**Cause.** The edge passed all those calls on. A node counted each open call's memory against the connection, and slowed the edge's one connection to a call in each millisecond. A revoke waited behind the rest.

**Fix.** A node counts an open call in frames as work, which slows no connection, as it already did for batched calls. The request's own bytes count as before.
An edge divides 4,096 places for each shard among the roots that make such calls (client/room.go), and refuses the excess at once.

**Cost.** One root can have 2,048 such calls at a shard through one edge, where it had 4,096.

**Test.** test/cases/access/waiting-agent-stalls-revokes-at-edge.py, which goes by time, and `TestAFloodLeavesOtherRootsRoomInAGroup`.
