# A shard forgot a revoke after a loss of power during a move

Status: fixed.

**Found by** a tester of the disks. The authority lost power while a shard's replica was being moved for the second time. One member returned on a backup and one empty, and they served without the leaving voter. A revoked and certified root spawned a carrier, which committed an effect.

**Cause, fix and cost** are those of [the same fault in a partition](leaving-voter-is-not-awaited.md).

**Tests.** test/cases/disks/shard-forgets-revoke-during-move.py, and `TestSeedsThatInterruptMoves`.
