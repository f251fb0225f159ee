# A restore from the place that the archive had left lacked all later history

Status: fixed: [a restore looks before it claims](../../restore-looks-first.md).

**Found by** a tester of the archive. After a finished move, a restore from the old place was accepted, and said that the nodes which reach it stop. They all ran on.

**Cause.** A move was recorded only at the new place. The old one is sound in itself.

**Fix.** A node leaves a note at the old place once the move is finished, and the new place has history from after the old one's last restore point. It keeps trying if it cannot write there.
The note names that point, and counts only while it is the last. A restore is then refused with the new place's name, and `--older-point` overrides that.
[The first fix](move-note-refused-good-restores.md) wrote the note too early.

During a move neither place has everything, and the old one is the place to restore from, so it must not refuse. Such a restore stopped only the nodes that had not moved.
Now a node also watches the old place, at its start and every second, for as long as any node has yet to arrive. The last one then stops before it arrives, so none comes back.

**Ways not taken.** A restore could open the new place and compare, but whoever can write to the store would then choose where the operator's credentials go.
A location in the restore points would refuse every backup. Nodes that watched the old place for good would be stopped by a rehearsal there.

**Cost.** After a move, each start of a node reads both places' last points, and writes the note again. During one, each node reads the arrivals and the old place every second.

**Until that later fix.** Once the last node has arrived, a restore from an old place without the note is not refused, and stops no node. test/cases/operator/restore-from-former-place.py shows it.
No fix is left. That place has the same bytes as a backup from before the move, so the restore cannot tell them apart, and must accept a backup. Nor can the nodes tell such a restore from a rehearsal on a backup, which must not stop them.
The note follows the move's end by about a second, or up to a minute if the end was slow to come. An old place that is not mounted gets it only at a node's next start.
A place that can never be written again is the same as a backup from before the move, and a damaged note counts as none. The restore gives the time until which it has history, and that it cannot see whether the old cluster runs.

**Tests.** `TestARestoreDuringAMoveStopsTheNodesThatHaveMoved`, `TestARestoreRefusesThePlaceThatTheArchiveHasLeft`, `TestANodeNotesAMoveAtTheOldPlaceOnceItCan` and `TestARestoreSaysWhetherItTookTheArchiveOver`.
