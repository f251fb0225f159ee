# A period's bundle lacks a revoked root that a restore by 0.6.0 had ended

Status: fixed.

**Found by** a tester of the operator's tools. Release 0.6.0 restored a cluster, which was then upgraded to version 7. A revoke of a restored root and a new one ended as forced. The bundle of that period had only the new root, and `verify` exited 0. The changelog says without a condition that a key's revoke of a root that a restore had ended is in the audit log and in bundles.

**Cause.** [The earlier fix](whole-bundle-lacks-restored-root.md) sets `Unattended` in the root's record during the restore (`lose` in internal/core/authority/restore.go). A record that 0.6.0 wrote lacks the mark, so the later revoke is not logged. That fix's entry notes the limit, and the changelog and the known issues do not.

Release 0.6.0 has it too, as that entry describes. A restore of the same archive by this release is right.

**Fix.** At version 7 a record says when a key's revoke of a restored root has been logged. The first revoke of any root that a restore ended is logged unless it has that mark.

**Cost.** A record has one more field. A tombstone from before version 7 does not say who cut its root, so a restored root that a key had revoked before the loss may be logged once more.

**Test.** [The case](../../../test/cases/archive/bundle-lacks-root-of-earlier-restore.py).
