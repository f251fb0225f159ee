# With one node gone and a second disk lost, no command brought the group back

Status: fixed.

**Found by** a tester of the replicas. sink-0 was lost, and sink-1 then started on an empty disk. sink-2 had everything, but `node vouch`, `node replace --dead` and `node remove` were all refused.

**Cause.** An empty replica waits for every member that is not removed, and a member cannot be replaced while its group has no leader.

**Fix.** `node vouch sink-1 --stopped sink-0 --accept-loss` lets the empty replica go on, if a member with a log has answered. It is audited. The flag is needed because that member may lack the last entries, which only the other two had.
Letting `replace --dead` pass was the other option. It needs the control group, which may be the very group that is down.

**Cost.** None.

**Tests.** `TestAnEmptyDiskPassesALostMemberOnlyIfTheLossIsAccepted`, and test/cases/replicas/lost-node-and-lost-disk-have-no-way-out.py.
