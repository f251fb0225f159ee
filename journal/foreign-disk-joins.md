# A node on another cluster's data directory joined, led, and lost confirmed effects

**Found by** a tester of disks, who mounted one cluster's volume on a node of another with the same layout. The node became the leader.
The ledger then had 4 of 10 confirmed rows, and a confirmed key ran again.

**Cause.** Only `control.state` named the cluster, and that is written at the first change of the map or the keys. Raft took equal terms and indexes for equal entries.

**Fix.** A bootstrap or a first start leaves an empty file, `cluster-ID-generation-N`, and every later one refuses a directory with another name (`host/owner.go`).
The generation is there because a restored cluster keeps the lost one's id, and must not run on its disks. The mark is a name, and not content, so that no damage can stop a node.
Release 0.4.0 passes over the file, so it needs no version.

A directory of 0.4.0 has no mark, and gets one in the upgrade. From cluster version 5 such a directory is refused, since every node has been marked by then.

**Cost.** After the upgrade, a node's backup from before it may be refused. Empty the directory.

**Tests.** `TestTheDataOfAnotherClusterIsRefused` and `TestDataThatNamesNoClusterIsTakenOnlyInAnUpgrade`.

**Not covered.** A node whose files say version 4 or less takes a directory that only 0.4.0 has used, whoever's it is. Nothing in that directory says whose it is.
