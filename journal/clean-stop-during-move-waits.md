# A cleanly restarted member waits for a move's target

Found by a tester of disks. With the target of a move down, a member that was stopped with SIGTERM did not rejoin, though all three voters were up.

**Cause.** A replica leaves and honours no [farewell](farewell.md) while its group has a learner, and the restart rule waits for learners too.

**Open.** No fix was tried. A farewell could name the learners. That changes the rule that keeps old disks out, so the model must change with it.
test/cases/disks/clean-stop-during-move-waits.py shows it.
