# A restart put the note of a move into a backup at the archive's old place

Status: fixed.

**Found by** a tester of the operator's tools, who kept the new place's backups at the old one. After any restart, a restore from there needed `--older-point`. It was never released.

**Cause.** At each start, a node [noted the move](move-note-refused-good-restores.md) if the old place was behind. A backup always is.

**Fix.** Only the new place is given the record of the move. So an old place that has the same record is a copy of the new one, and gets no note.

To compare restore points would not do: old ones may be deleted, and a second copy during the move gives the new place the old one's last.

**Cost.** None.

**Limits.** Earlier releases recorded no move, so a backup at the place that such a move left still gets the note. The refusal names the way round.

**Tests.** `TestABackupAtTheOldPlaceGetsNoNote`. A second reader found that the note's tests passed without four of its conditions, and each now has a case in departure_test.go.
