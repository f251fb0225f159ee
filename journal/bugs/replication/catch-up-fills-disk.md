# Snapshots filled a disk that was over half full, at every start

Status: fixed in part.

**Found by** a tester of disks. A node with 850 MB of stores and 766 MiB free was away while 144 MB were written. At each start its disk went to 0 bytes.

**Cause.** Every group took a snapshot at once, each beside its old store, and none looked at the free space.

**Fix.** A snapshot begins with an empty chunk, which the node refuses while it replaces another store, or has four snapshots under way. Release 0.4.0 takes that chunk like any other.
A snapshot that would take the last 128 MiB is given up, and `/readyz` and `status` say so. The next is taken when there is more room, or after 10 minutes.
It may take the rest of the reserve. Refusing there, as was proposed, would have kept this very node from ever catching up.

**Cost.** A node that was away catches up one group at a time, so it takes longer.

**Tests.** `TestASnapshotWaitsForRoom` and `TestANodeTakesFewSnapshotsAtOnceAndOneBesideAnOldStore`.

**Not covered.** A node still needs room for its largest store twice, and `status` names one that has not (`TestStatusNamesANodeThatCouldNotTakeASnapshot`). It does not delete its old store by itself, since that is a copy of committed data.
A leader of release 0.4.0 makes no offer, so its snapshots do not wait their turn.
