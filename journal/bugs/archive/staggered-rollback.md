# Disks that were rolled back one machine after another skipped the rollback check

Status: fixed.

**Found by** a tester of the archive. Three machines were put back from a backup, and the first was running again before the third had stopped.
The groups served at once, and up to 130 payments of a revoked root committed. With the store down, they went on for as long as it was.

**Cause.** Any frame from a member that was not suspect cleared a replica. The first machine was cleared by the third, which was alone and gave it
no entry. It then cleared the third, on its backup. The model restarted a group only as a whole, so it could not see this.

**Fix.** A member's word clears only a replica that holds its log (`internal/replica/suspicion.go`): the leader that it follows, or a follower that has
committed an entry of its term and has reached the floor. Nothing changes on the wire.

**Cost.** A replica is cleared when it has caught up, and not at its first frame. `safe-to-restart` waits for that anyway, so a rolling restart that obeys it still needs no store.

**Tests.** [model/staggered.pml](../../../model/staggered.pml), and in `TestRollbackScripts`, "a partition's machines are rolled back in turn" and "the leader is rolled back before
another has caught up". The mutants `ANY_FRAME_CLEARS`, which is the old code, and `CLEARED_BEFORE_CATCHING_UP` fail them.
Both survived once the rule for a lagging member had landed, since that makes the first machine suspect again when the other two restart.
I first had them remove that rule too, which a second reader rightly called weaker. The scripts now also look at the first machine before the others restart.

**Not taken.** My first plan kept the last entry that the clear member had reported, and cleared a replica whose log reached it. But positions are ordered by term,
so the first entry of a new leader on old disks is later than all that was lost.

**Its neighbour** is [a member that stays up, and lags](lagging-member-clears-rollback.md).
