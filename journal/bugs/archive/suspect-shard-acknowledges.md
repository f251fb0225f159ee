# Fetching a certificate made a suspect shard acknowledge a revoke

Status: fixed.

**Found by** a tester of the archive. The authority ran on a backup while the store was down. A root that had no carrier at the backup was revoked.
`GetCertificate` gave a final, quiescent certificate, the revoke was then acknowledged, and on the newest disks the root's carrier paid again.

**Cause.** A suspect shard skips the step that advances revokes, and serves a list of requests that were taken for reads. `Inspect` is on it, and commits
the evidence that it shows. Evidence from all of no partitions is complete.

**Fix.** A suspect shard gives evidence only for an epoch that is final already. It gives no provisional certificate either, since its manifest may be short.
`progress.submit`, through which all progress passes, now asserts that the shard is not suspect. The refusal is not there, because its callers change a revoke's state first.

**Cost.** Until the store answers, `GetCertificate` for a pending revoke is `UNAVAILABLE`.

**Test.** "a shard on an old disk is asked for a certificate" in `TestRollbackScripts`. The mutant `SUSPECT_CERTIFIES` is the old code.
