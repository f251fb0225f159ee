# `--from DIR` left out the carriers' stops in that directory

Status: fixed.

**Found by** a tester who followed the manual. `revocation --from` exited 0 while a stop was pending, and `ledger export` lacked its rows.

**Cause.** `revoke --carrier --out` saved certificates, but no record of its set.

**Fix.** It saves the carrier's id before the cut, and the stops after the answer. A directory whose stop got no answer says so, as for an unreached shard. The answer can have the revoke of a whole root in place of a stop, and `root reauthorize --from` leaves that root out.

**Cost.** Release 0.6.0 refuses a directory with an unanswered stop as unreadable.

**Test.** `TestCommandsReportOnlyWhatTheyHaveChecked` and `test/cases/user/out-directory-forgets-carriers-stop.py`.
