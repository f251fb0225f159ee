# After a rotation, a restore still needed the leaked signing key

Status: fixed.

**Found by** a tester of the operator's tools, who rotated the signing keys and removed the old ones from `trust.json`, as the manual says. The cluster was healthy, and no point could be restored.

**Cause.** A restore reads every batch since a group's last sweep, and a new key began no sweep.

**Fix.** From version 5, a leader logs its key before it signs a batch, so the log knows from which batch on only that key has signed. A sweep is due while a restore needs an earlier batch. At a partition it is a full one, since live roots' rows are in those batches. Restore points go on meanwhile. `rotate signing retire` is refused until every group has swept.

To look at the key of the first batch would not do: during a rolling restart, leaders with the old and the new key take turns. To treat the rotation as a loss would have stopped the restore points.

**Cost.** Each partition copies its live roots' rows to packs after `use`, and again if a node with the old key leads in between. It also does so when the log first names a key: at the first `add`, or at the upgrade of a cluster that has rotated. `retire` needs every group's leader.
A certificate that the removed key has signed still does not verify.

**Tests.** `TestARestoreNeedsNoKeyThatHasBeenRetired` and `TestASigningKeyIsNotRetiredWhileARestoreMayNeedIt`.
