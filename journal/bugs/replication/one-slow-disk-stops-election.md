# Two members elect no leader if one of them has a slow disk

Status: fixed.

**Found by** a tester of replicas and disks. Each sync of one follower took 500 ms, and the leader was killed. The other two went through 30 terms in 30 s, and served no call. With syncs of 380 ms the election took 12 s. A clean restart beside a member with syncs of 300 ms, while the third was down, also left the group without a leader. A group with a majority must serve, and [a slow disk](../../../docs/faults.md#disks) should only move leaders.

**Cause, before the fix.** `diskAllowance` in `election.go` counts only the candidate's own disk. So the member with the fast disk begins a new term before the slow one's vote is synced. Since `last-batch` is synced before any answer, each batch takes two syncs.

Release 0.6.0 serves after 3 s with the same disk, and after 4 s with syncs of 700 ms. It fails in the same way with syncs of 1.1 s.

**Fix.** A candidate that gets a vote after it has given up notes how long the vote took. For 10 s it then gives its elections twice that time, up to the 2 s that its own disk could get.

**Cost.** The first term is still lost, and the case serves after about 6 s. A voter that needs over 3 s for one batch is still too slow, which is a sync of about 1.5 s.

**Rejected.** A wait that doubles at each failed term would also slow the elections that only lost a packet.

**Test.** [The case](../../../test/cases/disks/one-slow-disk-stops-election.py). Also `TestTwoMembersElectALeaderThoughOneSyncsSlowly`.
