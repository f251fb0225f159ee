# A local activity waited out its pause at its third long suspension

Status: fixed.

**Found by** a tester of [the watches](temporal-child-waits-after-resume.md), in Go. TypeScript had the same logic. It cost time, and no answer was wrong.

**Cause.** Only three watches may end one call's pauses early, so that another root's `SUSPENDED` cannot fill the history. Real resumes counted too.

**Fix.** A watch that succeeds at a later attempt than its first returns `true`, and is not counted. Under another root's suspension each one succeeds at once, so the bound holds.

**Cost.** Such a watch has a result in the history. A resume that comes between a watch's start and its first attempt still counts.

**Tests.** `TestOnlyWatchesThatDidNotWaitAreCounted`, in guard/temporalguard, and the scenario `long suspension`, in test/integration/temporal, for the result in both languages.
The first run of `TestTypeScript` with the fix used up its 5 minutes, while the load average rose past 600. Which scenario was waiting was not kept. Two later runs passed in about 2 minutes.
