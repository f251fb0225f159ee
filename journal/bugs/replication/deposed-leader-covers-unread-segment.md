# A deposed leader covered an unread segment

Status: fixed.

**Found by** reading [the wait for a leader](unreadable-log-stops-start.md), and shown in a scripted test only. C led and was paused. A and B went on. A lost power and could not read its log, and B came back on an old disk.
C's first heartbeat ended A's wait, and confirmed entries were overwritten.

**Cause.** Any heartbeat counted, unless its term was under that of `last-batch`. That file is not synced, so it can be older than the election.

**Fix.** The replica sends the leader Raft's request for a read index. The answer comes only once a majority has acknowledged a later heartbeat, and the replica itself acknowledges none.
A leader of 0.4.0 answers it too. Counting heartbeats for a lease was not chosen, since that trusts delays.

**Cost.** A node with an unread segment also waits while the link between the two others is broken.

**Tests.** `TestADeposedLeaderCoversNoUnreadSegment` and [model/unread.pml](../../../model/unread.pml). The simulator has no errors of reading.
