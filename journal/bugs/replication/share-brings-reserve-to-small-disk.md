# A new node's share still makes it low on disk

Status: fixed.

**Found by** a tester of replicas and disks. Two partitions each had about 6,400 open permits, and a sink with a disk of 850 MiB was added. It got a share, became low on disk, and 7 of 16 roots then got `OVERLOADED`. [A node should take](../../../docs/operating.md#automatic-repair) only a share that fits on its disk.

**Cause, before the fix.** `lacksRoom` compares the node's room with the size of the store alone. A replica also raises the node's reserve, by 66 KiB for each open permit and more for its live roots. That was about 410 MiB here.

Release 0.6.0 does not check for room at all.

**Fix.** Each replica reports its part of the reserve, and a share or a repair needs room for that too.

**Cost.** `ReplicaStatus` has one more field. A leader that runs 0.6.0 reports no reserve, and is treated as before.

**Test.** [The case](../../../test/cases/disks/share-brings-reserve-to-small-disk.py).
