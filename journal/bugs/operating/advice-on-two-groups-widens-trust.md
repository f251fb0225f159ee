# The advice for a repeated `--claim` widened a trust

Status: fixed.

**Found by** a tester who tried other products' reported bugs. The error said to run the command once for each group. The second run replaced the first, so one group was enough.

**Cause.** The flag borrowed the parser of labels, with an error that was written for selecting roots.

**Fix.** The parser returns a typed error. `identity trust` says that a trust names a claim once, and that the issuer must make one group of both.

**Cost.** None.

**Test.** `TestCommandsReportOnlyWhatTheyHaveChecked` and `test/cases/reports/advice-on-two-groups-widens-trust.py`.
