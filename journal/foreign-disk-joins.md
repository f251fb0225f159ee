# A node on another cluster's data directory joined, led, and lost confirmed effects

**Found by** a tester of disks, who mounted one cluster's volume on a node of another with the same layout. The node became the leader.
The ledger then had 4 of 10 confirmed rows, and a confirmed key ran again.

**Cause.** Only `control.state` named the cluster, and that is written at the first change of the map or the keys. Raft took equal terms and indexes for equal entries.

**Fix.** A bootstrap or a first start leaves an empty file, `cluster-ID-generation-N`, and every later one refuses a directory with another name (`host/marks.go`).
The generation is there because a restored cluster keeps the lost one's id, and must not run on its disks. The mark is a name, and not content, so that no damage can stop a node.
Release 0.4.0 passes over the file, so it needs no version.

A directory of 0.4.0 has no mark, and gets one when a replica has heard from its whole group. Until then its node holds the cluster at version 4.
So if a member answers that the cluster is at version 5, the directory is not this node's own, and the node exits.
The first fix went by the node's own map. A second tester showed that an upgraded cluster's files say version 4 for good, so that such a disk still joined.

**Cost.** After the upgrade, a node's backup from before it is refused. Empty the directory.

**Tests.** `TestTheDataOfAnotherClusterIsRefused`, `TestDataThatNamesNoClusterIsRefusedAfterTheUpgrade` and `TestDataThatNamesNoClusterIsClaimedInTheUpgrade`.

**Not covered.** Until the cluster has risen to version 5, a node takes a directory that only 0.4.0 has used, whoever's it is. Nothing in that directory says whose it is.
