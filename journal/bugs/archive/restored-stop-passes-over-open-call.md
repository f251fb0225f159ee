# After a restore, a stop was acknowledged although its carrier's call was open at the loss

Status: fixed.

**Found by** a tester of the archive. A rebound carrier had a permit open under its new root when the cluster was lost. Its first stop in the restored cluster exited 0.

**Cause.** [The stop was answered from a tombstone](../archive/pending-stop-turns-acknowledged.md), whose mark of a call that may still land it ignored.

**Fix.** A recall alone is not enough, since the archive's copy may be older than the carrier's last rebind. The birth root also reports the mark, and a stop that would otherwise succeed is then `FORCED`.

**Test.** [The case](../../../test/cases/archive/restored-stop-passes-over-open-call.py).
