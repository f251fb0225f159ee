# The simulator did not tell a replica that its node has an archive

Status: fixed.

**Found by** a whole run of CI. Eleven scripts of rolled-back disks failed, some with "serves from a disk that lacks its revoke".

**Wrong guess.** A bisection named the commit that also makes leaders log their runs, so that entry was the first suspect. The simulator's log showed that the replicas served nothing, and waited for a vouch.

**Cause.** [Copied files wait for a vouch](../replication/restored-files-forget-revoke.md) unless the node has an archive, which a real node says in `replica.Config.Archives`.
The simulator left that field out. Its replicas so never reached the archive's check, which the scripts require to stop them.

**Fix.** The simulator sets the field as a node does. No script changed.

**Test.** `TestRollbackScripts` and `TestControlRollbackScripts` in test/sim.
