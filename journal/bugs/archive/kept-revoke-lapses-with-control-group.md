# A root whose revoke was kept acts while the control group has no leader

Status: fixed.

**Found by** a tester of the wait for the archive. The control group restarted while the store was down, and kept the revokes of twelve roots. Two of its three members then stopped again.
About ten seconds later, with the store still down, the four roots of a shard that had kept its majority committed payments. They can go on for as long as the control group is down, and no key can revoke them.
docs/archive.md says that the cluster makes kept revokes before any root acts. The revokes had got `OUTCOME_UNKNOWN`, so no acknowledgement was false.

**Cause.** A shard withholds views only while `Cache.KeysInDoubt` in internal/core/control/cache.go is true, and that needs a lease from the control group. When the lease lapses, the node forgets that the group waits. The shard does not know of the kept cuts.

Release 0.6.0 keeps no revoke, and promises none.

**Fix.** A node that last heard that the group waits goes on withholding views until it hears otherwise. It still takes no revoke without a lease. An outage of a control group that was not waiting stops no root.

**Cost.** A shard's leader that is cut off from the control group during a wait holds its shard until it reaches the group again, even if the wait has ended.

A node forgets the wait when it restarts, which is [another bug](kept-revoke-loses-race-after-restart.md).

**Test.** [The case](../../../test/cases/disks/kept-revoke-lapses-with-control-group.py), and `TestOnlyAGroupThatFellSilentWhileItWaitedLeavesKeysInDoubt`.
