# A pending stop in a list kept `suspend` from the live roots

Status: fixed.

**Found by** a tester of the operator's tools. The shard refused the whole call with `INVALID`, and the list's live root went on.

**Cause.** The command sent every epoch that was not final, and a stop cannot be suspended.

**Fix.** `suspend` leaves stops out of its calls, and exits 3 while one is pending. `resume` leaves them out too.

**Cost.** None.

**Test.** `TestCommandsReportOnlyWhatTheyHaveChecked` and `test/cases/archive/suspend-of-list-with-stop-spares-roots.py`.
