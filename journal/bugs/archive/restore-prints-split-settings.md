# The commands that a restore printed split a job's final status

Status: fixed.

**Found by** a tester of the operator's tools. The status `sent, delivered` came back as two, and a revoke was acknowledged while the job ran.

**Cause.** `flagsOf` printed a list's items as they were. An earlier fix had quoted those of trusts alone.

**Fix.** `flagsOf` quotes every value that its flag reads as a list, for settings, declarations, providers and trusts.

**Test.** test/cases/archive/restore-prints-split-settings.py and `TestAValueThatARestorePrintsIsReadBackWhole`.
