# After a node had caught up under a memory limit, the cluster refused all effects

Status: fixed.

**Found by** a tester of disks, who emptied a sink that had 100 MiB and 12 partitions. It caught up, stayed near its limit with no load, and so stopped all its groups for good.

**Cause.** The stores kept up to 96 MiB of spare buffers whatever the limit, and each group's snapshot left one of 12 MiB. All groups also took chunks of 8 MiB at once.

**Fix.** Spare buffers get a tenth of the limit, and a chunk a 64th of the sender's. A node [takes only four snapshots at once](catch-up-fills-disk.md).

**Cost.** Under a small limit, more buffers are made anew, and a snapshot takes more syncs.

**Test.** `TestAVolumeKeepsNoMoreSpareBuffersThanItMay`.
