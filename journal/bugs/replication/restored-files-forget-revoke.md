# Files that were put back on every node forgot a revoke

Status: fixed.

**Found by** a tester of the disks, after a reader had doubted [the argument](../../every-disk-rolled-back.md) that nothing can be done. With no archive, every data directory was put back with an ordinary copy. An effect was committed after the acknowledged revoke, and `status` was healthy.

**Cause.** Two signs went unused. Copied files have new times of birth, and a machine that has not rebooted remembers how far its log had come.

**Fix.** Each start makes an empty file that is named after its own time of birth, and the keepsakes have the number of a recent batch. If either does not match, the node marks each of its replicas as a *copy*, on disk, before the evidence is used up.
A copy joins only beside a member whose log is no copy, or by a vouch. The mark goes when it has caught up (`internal/replica/copies.go`). Version 6 has [a rule of its own](backup-from-before-upgrade-forgets-revoke.md).

| attempt | what was wrong |
|---|---|
| Any log behind the machine's memory is a copy | Three logs that could not be read for one start then needed a vouch, which `TestAGroupGoesOnIfItsLogsCanBeReadAgain` caught. Known damage keeps its own rule |
| The directory's inode, or a time of change | Not built. Some file systems renumber inodes, and Kubernetes changes owners at each mount, so a loss of power would need a person |
| Ask for the vouch with an archive too | Not built. A vouch also skips the archive's check, which knows more than the operator does |

**Cost.** After every member's files have been moved to new volumes at once, each group needs one vouch. Answers to polls have a new field. A keepsake now counts only for the data directory's same path.

Snapshots of volumes with a reboot remain an assumption, and so does [a rollback that the cluster's archive has not seen](../archive/rollback-without-a-witness.md).

**Tests.** "every disk is put back while the machines stay up" in `TestKeepsakeScripts`, and test/cases/disks/restored-files-forget-revoke.py.
