# A stop sent the operator to a tree that lacked the descendants

Status: fixed.

**Found by** a tester of the fixes to stops. The report said that `root tree` shows the children that were born under another root, but nothing said which root that was.

**Cause.** The report had those roots, and kept only whether there were any.

**Fix.** It names them, and `StopReport.spawnedUnder` has them all. If it knows none, it says to stop the rebound descendants by their own ids.

**Cost.** None.

**Tests.** test/cases/authority/tree-lacks-descendants-that-stop-refers-to.py.
