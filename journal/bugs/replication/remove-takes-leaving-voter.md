# `node remove` took a node that still voted

Status: fixed.

**Found by** a tester of the disks. After a loss of power during a move, a group on one old and one empty disk rightly waited for the leaving voter. `node remove` took that node, and the group went on without ten confirmed effects.

**Cause.** With no leader, `checkRemove` believed any replica that listed voters. An old log lists those from before the node joined. A test even required that belief.

**Fix.** A node stays while the map marks it as [leaving](leaving-voter-is-not-awaited.md), unless the members' checkpoints already show the move's end. Below version 7, only a leader's word counts.
`replace --dead` checked nothing for a node that the map had swapped out, and now checks the groups that it is leaving.

**Cost.** `node move` and `node replace` also wait for the members' checkpoints. If a member goes down before a move has finished, the old node cannot be removed until that member is back or replaced, or you call the old node dead.

**Tests.** `TestAFormerMemberStaysUntilItsGroupHasLetItGo`, and test/cases/disks/remove-takes-leaving-voter.py.
