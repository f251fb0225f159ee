# A rollback of every disk cannot be seen from inside

## The claim

In one history a cluster stops, and starts a day later. In another its disks are copied at that stop, it runs on and acknowledges a revoke, and the copies are put back.
With no archive, or one that heard nothing of that run, the nodes start on the same bytes. They must serve in the first history, so they serve in the second.
[The bug's entry](bugs/archive/rollback-without-a-witness.md) tried three witnesses. As the second reader, I tried these.

| attempt | why it fails |
|---|---|
| Note each directory's inode and time of birth. A restored copy has others | This is the one crack: after `cp` or `tar` the bytes are equal and the files are not, so it would have passed the script. But a snapshot of a volume or a machine keeps both, and that is how whole clusters are put back. It would also stop a cluster that was moved to new volumes, and one on a file system whose inodes change |
| Compare the clock with the log's last entry | Both histories start after the same pause |
| Keep the last batch's number in `/run` | A reboot empties it, and a loss of power must not stop the cluster |
| A counter in a TPM | It would have to count before every answer, which takes milliseconds and wears it out. Counting each start is cheap, but misses a snapshot of a running node, and a virtual one may be rolled back with its machine |
| Have clients carry the newest position that they saw | The revoker need never call again, and the revoked agent will not tell |
| Ask for a vouch whenever a whole group has restarted | It is safe only if the operator knows, and it stops every recovery from a loss of power until a person comes |

A third reader tried the upstreams as witnesses. One that keeps attempts could show a number that the partition has yet to give. But it hears of no revoke, and most services have no such upstream.

The argument stands for snapshots of volumes after a reboot. Copied files, and a machine that has not rebooted, [are now noticed](bugs/replication/restored-files-forget-revoke.md).
Only a witness that is not rolled back can help, and it must hear of each answer before the answer is given.

## The best that is possible

- One disk that is not rolled back keeps everything: `TestAnyOneDiskThatIsNotRolledBackKeepsEverything`.
- Otherwise the group knows that it cannot know. `TestARollbackOfEveryDiskIsARestartAndLeavesTheGroupSuspect` runs both histories, finds every frame equal, and requires that each member is suspect.
- A suspect group with an archive compares its history with that, and stops if the archive has more: `TestNodesThatWereAllRolledBackRefuseToServe`.
