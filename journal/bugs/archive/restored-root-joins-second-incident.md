# A root that 0.6.0 restored with its revoke pending is logged as revoked twice

Status: fixed in part.

**Found by** a tester of the operator's tools. A key's revoke was pending when the cluster was lost. Release 0.6.0 restored the cluster, the root left for the archive, and the cluster was upgraded to version 7.
A second `Revoke` of that epoch, for another reason, then added a second `revoke` event to the audit log, and so put the epoch into a second incident and period.
docs/cli.md says that only the first revoke of an epoch gives it a reason, and docs/certificate.md that such an epoch belongs to the incident and the period of the first. Nothing is left out of a bundle.
The API shows it. `rootfence revoke` did not, since it sends no revoke for a final epoch whose first revoker it can read.

**Cause.** `isUnattended` in internal/core/authority/finish.go takes every restored tombstone without `RevokeLogged` for a root that the restore ended. A tombstone of 0.6.0 has neither that mark nor its revoker.

By reading, release 0.6.0 does not have it. It came with the fix for bundles that lacked a restored root.

**Fix.** A revoke that names only final epochs of a shard, and at most 16, first recalls those whose tombstones leave the revoker open. The whole record says who cut the epoch.

**Cost.** The answer to such a revoke can wait 2 s for the archive. Its epochs have ended already.

**Still open.** The second event is still logged if the revoke also names a live root of that shard, as [another case](../../../test/cases/archive/restored-root-joins-live-roots-incident.py) shows, or more than 16 epochs, or if the store does not answer.
A live root's cut must not wait for the archive. Logging nothing when in doubt would bring back the worse bug, in which a bundle lacks the root.
A pass through all restored tombstones after the upgrade would narrow this to the time that the pass takes, and has not been tried.

**Test.** [The case](../../../test/cases/archive/restored-root-joins-second-incident.py).
