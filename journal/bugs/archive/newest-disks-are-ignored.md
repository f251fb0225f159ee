# After the newest disks were put back, other nodes ignored the group's leaders

Status: fixed.

**Found by** a tester of the archive. The authority's nodes exited on old disks, and the operator put the newest back, as the error says.
The sinks, which had stayed up, got no view of the authority for minutes. A new script of the simulator then met the same.

**Cause.** A node's route to a group never took a leader with a lower term than it had seen. Each start on the old disks had raised the term.

**Fix.** A route's term outranks other leaders only until it has been silent for 2 s (`calls.learn`). A deposed leader steps down well before that, and commits nothing.

**Cost.** None.

**Test.** `TestACallFindsALeaderWhoseTermHasFallen`.
