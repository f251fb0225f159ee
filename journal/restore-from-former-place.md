# A restore from the place that the archive had left lacked all later history

**Found by** a tester of the archive. After a finished move, a restore from the old place was accepted, and said that the nodes which reach it stop. They all ran on.

**Cause.** A move was recorded only at the new place. The old one is sound in itself.

**Fix.** `archive set` leaves a note at the old place, and a restore from there is refused with the new place's name. `--older-point` overrides that, for a new place that is lost or was never reached.
If the note cannot be written, the move stands and the command says so. Each node then keeps trying, which also covers the moves of earlier releases.

A note has the number of its place's last move, and counts only while that is the last. So a move back ends it, and it does no harm when it is copied to a new place or a backup.
A move that is taken back before any node has made it empties the note.

**Ways not taken.** A restore could open the new place and compare, but whoever can write to the store would then choose where the operator's credentials go.
A location in the restore points would refuse every backup. Nodes that watched the old place would be stopped by a rehearsal there.

**Cost.** A cluster that is lost between `archive set` and the first restart needs `--older-point` at either place. `archive set` waits up to 10 s for an old place that does not answer.

**Limits.** A place that can never be written again is the same as a backup from before the move: it holds nothing that could tell. The restore gives the time until which it has history, and that it cannot see whether the old cluster runs.

**Tests.** `TestARestoreRefusesThePlaceThatTheArchiveHasLeft`, `TestANodeNotesAMoveAtTheOldPlaceOnceItCan` and `TestARestoreSaysWhetherItTookTheArchiveOver`.
