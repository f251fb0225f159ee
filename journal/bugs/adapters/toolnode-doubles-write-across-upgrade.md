# A ToolNode's waiting tool repeats its write after the upgrade of the SDKs

Status: open.

Found by a second tester of the adapters, as a regression from the first fixes. A tool that wrote and then waited on 0.6.0 wrote again when 0.7.0 resumed it.

**Cause.** [Unwrapped nodes now have keys of their own](toolnode-resume-skips-write.md). In 0.6.0 they had the run's, counted from 1 in each resumption.

**Open.** A checkpoint does not say which SDK wrote it. A mark in its metadata was considered and not built: a checkpointer that dropped the mark would double a write at every resumption. Trying the old key first would send the write under it.
The old bug lost a write silently at each resumption, which is worse than one repeat at an upgrade, so its fix stays. Such threads must be drained before the upgrade.

**Test.** `test/cases/adapters/toolnode-doubles-write-across-upgrade.py`.
