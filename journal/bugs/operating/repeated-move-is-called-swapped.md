# An interrupted move of a partition on a shared sink cannot be run again

Status: fixed.

**Found by** a tester of the operator's tools, who interrupted `node move payments.0 --from sink-0 --to sink-3` in the default layout, and ran it again.
The second run exits 1 with "sink-0 holds no replica of payments.0, and sink-3 already holds one, so nothing was done; check whether --from and --to are swapped". It does not wait for the move.
An operator who follows that advice moves the replica back. The command's help says that the same command waits again, and docs/operating.md that every command is safe to run again after an interruption (promise O10).

**Cause, before the fix.** `checkRepeatedMove` in internal/cli/nodemove.go looks for an audit event whose detail is exactly "sink-0 to sink-3". For a shared log, `moveReplica` in internal/core/control/nodes.go adds ", with all 2 partitions of its log".
The event's target is also only the partition that was named, so the same refusal meets a script that moves each partition of a log in turn.

Release 0.6.0 has it too.

**Fix.** The check reads only the two nodes from the event, and accepts the move of any partition of the same log.

**Test.** [The case](../../../test/cases/archive/repeated-move-is-called-swapped.py).
