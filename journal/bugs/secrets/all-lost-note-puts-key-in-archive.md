# A key in the note of `permit confirm-ended --all-lost` reaches the archive

Status: fixed.

**Found by** a tester of the operator's tools. After a restore, a working API key was pasted into that note. `rootfence audit` showed it masked, but the control group's pack in the archive had it in the clear. The changelog says that notes are masked as reasons are, and docs/archive.md that the archive has no tokens or private keys. With `--lost-at` the note was masked everywhere.

**Cause.** `ConfirmEnded` in internal/server/authorityapi/confirmended.go masks the note for the partitions. It gives the control group `r.Note` as it came, in `ConfirmAllLost`, and `confirmAllLost` stores that as the event's detail.

Release 0.6.0 masked no note, so its archive has the key too. The event that escapes the new mask was added since.

**Fix.** The note is masked once, for the partitions and the control group.

**Test.** [The case](../../../test/cases/archive/all-lost-note-puts-key-in-archive.py).
