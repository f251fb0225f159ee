# A replica said that it was ready between two snapshots

Status: fixed.

**Found by** reading, during the work on [a catch-up that never ends](catch-up-never-ends.md). `/readyz` gave 200 after a snapshot, though the leader had dropped the entries that follow it.

**Cause.** A follower compared what it had applied with its own commit index. A heartbeat never carries one beyond what the follower has.

**Fix.** A leader sets a bit in its frames to a member that has had a snapshot and is still behind the leader's first entry. That member is then not ready. Release 0.4.0 passes over the bit, and does not send it.

**Test.** `TestAReplicaThatNeedsAnotherSnapshotIsNotReady`.
