# A node on another cluster's data directory joined, led, and lost confirmed effects

Status: fixed.

**Found by** a tester of disks, who mounted one cluster's volume on a node of another with the same layout. The node became the leader.
The ledger then had 4 of 10 confirmed rows, and a confirmed key ran again.

**Cause.** Only `control.state` named the cluster, and that is written at the first change of the map or the keys. Raft took equal terms and indexes for equal entries.

**Fix.** A bootstrap or a first start leaves an empty file, `cluster-ID-generation-N`, and every later one refuses a directory with another name (`host/marks.go`).
The generation is there because a restored cluster keeps the lost one's id, and must not run on its disks. The mark is a name, and not content, so that no damage can stop a node.
Release 0.4.0 passes over the file, so it needs no version.

A directory of 0.4.0 has no mark, and gets one when [each replica has shown that its log is the group's](foreign-disk-joins-in-the-upgrade.md). Until then its node holds the cluster at version 4.
So if its map or a member says that the cluster is at version 5, the directory is not the one that the node had.
The node moves the log and the stores into `stores-without-log-N`, and copies from its peers as an empty disk does (`internal/replica/unclaimed.go`).
A cluster that began at version 5 never had such a directory, so there the node exits.

The first fix went by the node's own map. A second tester showed that an upgraded cluster's files say version 4 for good, so that such a disk still joined.
The second fix made the node exit. That also refused its own backup from before the upgrade, though a node with an old disk is promised to catch up.

**Cost.** After the upgrade, a node on its backup from before it copies everything, beside the old data.

**Tests.** `TestTheDataOfAnotherClusterIsRefused`, `TestDataThatNamesNoClusterIsReplacedAfterTheUpgrade`, `TestDataThatNamesNoClusterIsRefusedByOneThatNeverHadSuch` and `TestDataThatNamesNoClusterIsClaimedInTheUpgrade`.
