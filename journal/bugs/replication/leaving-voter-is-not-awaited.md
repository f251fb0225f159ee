# A restart did not wait for a voter that was being moved away

Status: fixed.

**Found by** a tester of the replicas. A replica had moved from sink-0 to sink-3, and was being copied on to sink-4 when the sinks lost power.
sink-1 returned on a backup from before the first move, and sink-2 on an empty disk. They served without sink-3, which had everything. Ten of ten confirmed effects were lost, and a key acted again.

**Cause.** A move took the old node out of the map's members at once, although it votes until the new one has caught up. A restart polls the nodes that the logs and the map name, and the old log had never heard of sink-3.

**Fix.** From cluster version 7 the map lists that node as *leaving*, and a restart awaits it like a member. The node that leads the control group takes the mark away once every member has saved the present map, and a checkpoint with only that map's members. It does so with repair off too.
The saved map is part of the condition because a move can be taken back: a checkpoint from before both changes has the right members too.

| option | why not |
|---|---|
| Await every former member | Each node that repair has replaced would hold up every later restart |
| Have the rise to version 7 wait for moves under way | A stuck move would hold up the upgrade. The rise marks every former member instead, and the marks of finished moves are gone seconds later |

**Cost.** The map has a new field, and each move changes the map once more. If a whole group restarts in the few seconds between a repair's end and the mark's removal, and the lost node stays away, it needs a vouch. The simulator's final blackout hit that gap until its audit waited for the marks, as it already did for the move.

**Why the simulator missed it.** It damaged two disks only beside a running leader, which always reached them.

**Tests.** `TestARestartWaitsForAVoterThatIsLeaving`, `TestTheMapNamesAMemberAsLeavingUntilItsMoveHasFinished`, `TestSeedsThatInterruptMoves`, which moves partitions, shards and the control group, and test/cases/replicas/leaving-voter-is-not-awaited.py.
