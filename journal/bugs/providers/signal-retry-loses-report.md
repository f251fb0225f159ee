# A signal that was sent again had no report, or part of one

Status: fixed.

**Found by** a tester of the authority. A node that died after its cuts left no `signal-revoked` record, and a retry counted only its own cuts.

**Cause.** The signal was marked as done before its report, which was built from memory.

**Fix.** The report comes first, once for each signal, and has every epoch that the shards' audit logs show for that signal. If it cannot be stored, the answer is 503. If it cannot be made in time, the record names the epochs and says so.

**Cost.** Each signal reads every shard's recent cuts.

**Test.** `TestASignalThatIsSentAgainIsReportedWhole`.

A retry also [revoked later roots](signal-retry-takes-later-roots.md).
