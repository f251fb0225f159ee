# A root goes on acting during the wait for the archive, after its revoke was kept

Status: open.

**Found by** a tester of the core. The authority restarted while the archive's store was down, in a cluster with `"leaseMs": 30000`. It kept a root's revoke, and the root then committed payments for as long as the script tried.
docs/archive.md says that nothing can act until the store has answered (O45), and that a root can act before its kept revoke in only two cases, of which this is neither. The revoke got `OUTCOME_UNKNOWN`, so no acknowledgement was false.

**Cause.** The wait stops effects only by withholding new views. The sinks have not restarted, so their views last for up to one lease from before the restart, and a kept revoke sends no fence.
A shard that has kept its majority renews views until its leader hears of the wait, so with five authority nodes and the default lease, effects were recorded 3 s after the first kept revoke. A lease can be up to a minute. The other cases of kept revokes wait for the views to lapse before they look.

Release 0.6.0 keeps no revoke. By reading, its sinks use their views in the same way, and its manual has the same sentence about the wait.

**Test.** [The case](../../../test/cases/disks/kept-revokes-root-acts-on-old-view.py).
