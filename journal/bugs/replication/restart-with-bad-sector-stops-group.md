# A second clean stop of a node with a bad sector keeps its group down

Status: fixed.

**Found by** a tester of replicas and disks. A whole group stopped cleanly. The first member to start could not read a segment, and `status` said so. It was restarted cleanly, and then the two sound members started. The group got no leader. Without that restart it serves. The known issue needs a crash, or an entry that no other member has.

**Cause, before the fix.** Any batch replaces the final summary in `last-batch`, even the trial write that `status` asks for. `writer.close` then writes no final summary, because the node keeps old segments. So the next start is blind, although the run between acknowledged nothing.

Release 0.6.0 has it too.

**Fix.** A run that began with a final summary and appended no entry knows how far its log reaches, so it leaves a final summary too. This costs nothing.

**A failed attempt.** Asking that the run appended no record at all did not help, since a replica that lacks committed entries writes an empty one at its start.

**Test.** [The case](../../../test/cases/disks/restart-with-bad-sector-stops-group.py).
