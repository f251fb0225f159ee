# One root's open permits stopped all other roots on a small disk

Status: fixed.

**Found by** a tester of [the reserve for results](results-overrun-the-reserve.md). One sink had an empty disk of 1 GiB. At about 7,600 open permits of one root, every other root got `OVERLOADED`, even after its revoke.

**Cause.** Each open permit adds 66 KiB to the node's reserve. Roots had shares of a partition's memory, and none of the disk.

**Fix.** A member says so when less than 256 MiB is free beyond its reserve. Its leaders then refuse the next permit of any root that has 256 open there, and serve the rest.

| option | why not |
|---|---|
| Undo the reserve for results | A full disk would end the node again |
| A lower limit for every root | It would cost large disks too |

**Cost.** A new bit in what members say of their health, which earlier programs ignore. Near the reserve, a busy root gets `OVERLOADED` sooner.
About 16 roots that each hoard 256 permits still fill the last room, and so does one root at 16 partitions of the node. So may a burst of 4,000 permits before the member's word arrives.

**Tests.** `TestOneRootsPermitsLeaveTheLastRoomOnADiskToOthers` and `TestALeaderKnowsThatAMemberIsNearItsReserve`.
