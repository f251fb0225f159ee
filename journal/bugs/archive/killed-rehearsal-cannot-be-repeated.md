# A rehearsal of a live cluster's restore, if killed after its claim, is refused with advice that does not work

Status: fixed.

**Found by** a tester of the core, who read the fix that lets the same command finish a killed restore.
A rehearsal was killed after it had claimed its new archive, and the rehearsed cluster ran on. The same command then said "repeat its command, or choose an empty directory". An empty directory was refused too, since the new archive "has a cluster's history already".
docs/archive.md says to run the same command again if a restore is interrupted after it has claimed the archive. Nothing is lost, and the window is short. The last message names the way out, which is an empty place for the archive.

**Cause.** `Finish` in internal/server/generations/restore.go needs the source's newest point to be the one that the plan has, and a live cluster keeps writing newer ones.

By reading, release 0.6.0 cannot finish any killed restore, so it has this too.

**Fix.** The repeat of a rehearsal reads the point that its plan has, and so prints that point's time (`rehearsedPoint`). A real restore still needs the newest point, or it would drop history.
So does a rehearsal with `--older-point` or `--also-from`, which must say truly what it passes over. That refusal now says to choose an empty place for the new archive too.

**Test.** [The case](../../../test/cases/archive/killed-rehearsal-cannot-be-repeated.py).
