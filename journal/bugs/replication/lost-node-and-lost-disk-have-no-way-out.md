# With one node gone and a second disk lost, no command brings the group back

Status: open.

**Found by** a tester of the replicas. sink-0 was lost, and sink-1 then started on an empty disk. sink-2 had everything, but `node vouch`, `node replace --dead` and `node remove` were all refused.

**Cause.** An empty replica waits for every member that is not removed, and a member cannot be replaced while its group has no leader.

**The attempt that failed.** `node vouch --accept-loss` let the empty replica copy from the third member. If that member lagged, the group went back in time while the other groups did not, and [later revokes never reached the sinks](accepted-loss-skips-cuts.md). That is worse than a group that stays down, so the flag was removed before any release.
Letting `replace --dead` pass has the same fault. It also needs the control group, which may be the very group that is down.

The way out is to bring the lost member back, or to restore the cluster from its archive.

**Test.** test/cases/replicas/lost-node-and-lost-disk-have-no-way-out.py is expected to fail.
