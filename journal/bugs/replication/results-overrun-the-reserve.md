# The results of open permits filled a disk that was at its reserve

Status: fixed.

**Found by** a tester of disks. A sink fell just below [its reserve](../../disk-reserve.md) with 10,000 permits open. They settled with 60 KB each, and the node exited. Nothing was lost.

**Cause.** A settlement is never refused, and the reserve did not count it.

**Fix.** Each open permit adds the largest result, 66 KiB, to the reserve of every member. The log's copy is left to the fixed 512 MiB, since checkpoints trim it.

| option | why not |
|---|---|
| Drop large results on a low disk | A replay is promised the first answer |
| Refuse such settlements | Calls that have acted would hang, and hold their revokes |

**Cost.** 10,000 open permits need 645 MiB more free space, and a full partition about 10 GB. With less, new work gets `OVERLOADED` until some have settled. One root can hold 8,192, or 528 MiB, but [fewer on a small disk](one-root-hoards-the-reserve.md).

**Tests.** `TestAPartitionKeepsRoomForTheResultsOfOpenPermits`, and test/cases/disks/results-overrun-the-reserve.py. That script left 500 MiB free, which was 12 MiB under the old reserve.
It now leaves 12 MiB less than the node's metric says, and the old program still fails it. A disk that something else fills far below the reserve still ends the node.
