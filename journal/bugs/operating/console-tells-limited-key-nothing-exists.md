# The console told a limited key that there are no roots or effects

Status: fixed.

**Found by** testers of the console. It said "There are no roots yet" and "No effects yet" when those were other issuers'.

**Cause.** A filtered list and a refused read were both shown as empty.

**Fix.** `GetNodeStatus` gives `caller_sees_only`, a new field, and the list of roots names the limit. A carrier's page counts the roots whose calls are hidden.

**Test.** `test/integration/console/claims.test.js`, in Chromium.
