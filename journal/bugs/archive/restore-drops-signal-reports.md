# A restore dropped the audit log's reports on providers' signals

Status: fixed.

**Found by** a tester of the operator's tools. After a restore, `audit` lacked `signal-revoked` and `signal-missed`, so nothing said whose agents a refused signal had left running.

**Cause.** Those events went to the control group, which has no stream in the archive.

**Fix.** Since cluster version 5 the first shard records them, and knows a repeat by its table of signals. Both are in its stream, so a restore has each report from before its "known until".
It takes them while it waits for the archive too, as the control group did. `status` looks for misses in both logs, and so names one of the last hour after a restore.

**Cost.** A shard has one more command. A signal that must be refused gets a 503 while that shard has no leader. One that is repeated across the rise to version 5, or days later, may be reported twice.
Each authority node of a cluster with a provider makes one more read every 2 s.

The control group's other events [were mended later](restore-drops-setup-events.md).

**Tests.** `TestARestoreKeepsTheReportsOnSignals` and `TestARestoreHasEachReportOnASignalOnce`.
The second at first restored a shard before the report had reached the archive, and then reported it again. So it passed even with no check for repeats. It now looks at the log after each step,
and fails if the report is not logged, if repeats are, or if the events or the table of signals are not in the stream.
