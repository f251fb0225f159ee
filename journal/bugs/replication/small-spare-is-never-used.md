# Repair passes over a spare on whose disk the replica fits

Status: fixed.

**Found by** a tester of replicas and disks. A spare had an empty disk of 750 MiB, and the group had one row. `status` called the cluster healthy. When a member was lost, the group stayed at two of three, and `status` said only that no node in a free zone stood by. [The page on repair](../../../docs/operating.md#automatic-repair) says that a spare takes a replica that fits on its disk.

**Cause, before the fix.** `Node.Room` takes off 256 MiB beyond the reserve of 512 MiB, so it is negative on a node that is not low on disk. `fits` also decides who becomes a standby, so by reading, freeing space after the loss does not help. Nothing tells the operator that room is the reason.

Release 0.6.0 repairs the group with this spare, and effects go on.

**Fix.** A node's room is all that is free beyond its reserve. Only a share must leave 256 MiB more. Room no longer decides who becomes a standby, and `status` names a spare that lacks only room.

**Cost.** A repair may leave a spare close to its reserve, as in 0.6.0.

**Test.** [The case](../../../test/cases/disks/small-spare-is-never-used.py). Also `TestTheOutlookNamesASpareThatLacksOnlyRoom`.
