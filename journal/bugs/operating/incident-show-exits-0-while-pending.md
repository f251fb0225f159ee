# `incident show` exited 0 while an effect could still land

Status: fixed.

**Found by** a tester who followed the manual. `revocation` exited 3 for the same incident.

**Cause.** The command printed its report, and drew no status from it.

**Fix.** It exits 3 unless every root of the incident is listed and acknowledged, also with `--json`.

**Cost.** A script that only wants the text must accept the status 3.

**Test.** `TestCommandsReportOnlyWhatTheyHaveChecked` and `test/cases/user/incident-show-exits-0-while-pending.py`.
