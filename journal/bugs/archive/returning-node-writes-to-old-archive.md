# A node that missed a move of the archive wrote to the old place

Status: fixed.

**Found by** a tester of the archive. A sink was paused and repaired around, the archive was moved, and `archive check` called the new place sound. The sink returned, was given a leadership, and put rows in the old place, which was then deleted. Six of 24 confirmed payments were lost.

**Cause.** The check passed over every node that was in no group. That was safe only before automatic repair, when a replaced node never came back.

**Fix.** Every node that is not removed must have arrived. Until then the check says to keep the old place, and the other nodes fetch from it once more when the last one arrives.

A node cannot simply stop at the old place's note of departure, since that is written before the rolling restart.

**Cost.** A move of the archive finishes only when each spare has restarted too, and each lost node is removed.

**Tests.** `TestAMoveWaitsForANodeThatIsInNoGroup`, and test/cases/archive/returning-node-writes-to-old-archive.py.
