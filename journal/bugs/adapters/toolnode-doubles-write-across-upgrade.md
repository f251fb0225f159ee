# A ToolNode's waiting tool repeats its write after the upgrade of the SDKs

Status: fixed in part. [The program names its writes](../../the-program-names-its-writes.md) now, but work must end before an upgrade. The rest describes the time before that.

Found by a second tester of the adapters, as a regression from the first fixes. A tool that wrote and then waited on 0.6.0 wrote again when 0.7.0 resumed it.

**Cause.** [Unwrapped nodes now have keys of their own](toolnode-resume-skips-write.md). In 0.6.0 they had the run's, counted from 1 in each resumption.

**Fix.** Every checkpoint now has the mark of the [slots](../../slots-for-subgraphs.md), which a checkpointer cannot drop. The tasks that wait in a checkpoint without a mark keep the keys of 0.6.0, and later tasks get their own.

**Cost.** A resumption reads its checkpoint once more.

**At that time:** Those waiting tasks also keep the bug of 0.6.0: the run's count begins again, so a write can meet an earlier node's. Nothing stored says how many writes the run had made before the task, or which of them the task made. So a write at a used place may be a repeat or a new one, and no rule serves both.

**Test.** `test/cases/adapters/toolnode-doubles-write-across-upgrade.py`. `upgraded-node-keeps-runs-keys.py` shows what is open.
