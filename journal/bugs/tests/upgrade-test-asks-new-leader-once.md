# The upgrade test asked a new leader only once whether a permit may proceed

Status: fixed.

**Found by** two runs of test/upgrade on a machine with a load above 200. Both failed with "the open permit of early-live may not proceed", just after a change of leader.

**Cause.** The test was wrong. `CheckPermit` says `proceed` only while the leader's view is current, and a new leader has no view yet.
Each rise of the cluster's version begins a new leadership, so the test could always meet one. The same file already allowed for that when it repeated the release's calls.

**Fix.** The test asks until the permit may proceed. It now also fails at once if any answer calls the permit fenced.

**Test.** `finishLiveRoot` in test/upgrade.
