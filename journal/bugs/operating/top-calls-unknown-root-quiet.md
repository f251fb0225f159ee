# `top --root` called a root that does not exist quiet

Status: fixed.

**Found by** a tester who followed the manual. `top --root run-7/1` exited 0 with an empty list while `run-7` was busy.

**Cause.** Unlike the other lists, it did not check the name behind an empty answer.

**Fix.** It now makes the check that `permit list` makes.

**Cost.** One more call for an empty list.

**Test.** `TestCommandsReportOnlyWhatTheyHaveChecked` and `test/cases/user/top-calls-unknown-root-quiet.py`.
