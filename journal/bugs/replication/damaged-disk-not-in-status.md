# Status did not name a damaged disk, and the log named a sound one

Status: fixed.

**Found by** testers of disks. When a whole group restarted and one log had a bad sector, `status` only said who waited for whom. And a node that a group had left and come back to logged that it might lack entries, and advised a restore.

**Cause.** A replica's status did not say that it was short. And the shared log keeps the records of a group that has left, so the new, empty replica seemed to have lost them.

**Fix.** `status` and `/readyz` name a replica that waits for entries which its own disk had. A replica with a whole log and no store now logs just that, as a warning.
It is still short until a member answers. Dropping its old records was not chosen, since they cannot be told from those of a store that was lost.

**Tests.** `TestStatusSaysWhatOnlyAnOperatorCanDo`, `TestAnUnreadSegmentIsNotCoveredByMembersThatHaveRestarted` and `TestAReplicaThatMovesAwayAndBackReportsNoLoss`.
