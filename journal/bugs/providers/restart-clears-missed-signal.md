# A restart made the cluster forget a missed signal

Status: fixed.

**Found by** a tester of the authority. `status` was healthy 8 s after the refusal.

**Cause.** The last miss was only in the memory of the node that had it, and any `provider set` cleared it too.

**Fix.** Every authority node follows those events in the audit log, and new settings clear nothing.

**Cost.** With a provider, each authority node makes a read every 2 s. `status` exits 3 for the whole hour.

**Test.** `TestAMissedSignalIsShownAfterARestartAndNewSettings`.
