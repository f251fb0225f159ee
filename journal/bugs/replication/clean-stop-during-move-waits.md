# A cleanly restarted member waits for a move's target

Status: fixed in part.

Found by a tester of disks. With the target of a move down, a member that was stopped with SIGTERM did not rejoin, though all three voters were up.

**Cause.** A replica left and honoured no [farewell](../../farewell.md) while its group had a learner, and the restart rule waits for learners too.

**Fix.** A replica now leaves a farewell with the voters if any member is down, also a learner.

The exception was never needed. A farewell shows that this run is the first since the stop, because no run joins without asking each witness, unless the voters have changed.
That takes a majority of the voters, and so a witness, which then has the change in its log and gives nothing back. A learner is in no majority, and its promotion is such a change.
So [the model](../../../model/farewell.pml), whose silent peer never answers, already covers it. A witness of 0.4.0 still gives nothing back during a move.

**Test.** `TestACleanStopDoesNotWaitForALearnerThatIsDown`.

**Not covered.** A learner itself leaves no farewell, so it waits for every member. Its group does not need it.
