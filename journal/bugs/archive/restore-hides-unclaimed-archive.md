# A restore left a named archive unclaimed without a word

Status: fixed.

**Found by** a tester of the operator's tools. The cluster's own archive was given with `--also-from`, and was not mounted. The restore did not mention it, and the old nodes later committed.

**Cause.** `choose` dropped each place that showed no generation.

**Fix.** The restore is [refused if that is the cluster's own place](old-cluster-acts-after-restore.md). If it goes on, it names each such place as not taken over.

**Test.** test/cases/archive/restore-hides-unclaimed-archive.py and `TestARestoreFromABackupNeedsTheClustersOwnArchive`.
