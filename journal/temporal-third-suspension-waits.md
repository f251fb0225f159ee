# A local activity still waits out its pause at its third long suspension

**Found by** a tester of [the watches](temporal-child-waits-after-resume.md), in Go. TypeScript has the same logic. It costs time, and no answer is wrong.

**Cause.** Only three watches may end one call's pauses early, so that another root's `SUSPENDED` cannot fill the history. Real resumes count too, and so does a run's first watch if its carrier exists.

**Open, and not tried.** A watch would have to say in its result that it had met the suspension, so that it need not be counted.

**Test.** test/cases/mcp-temporal/temporal-third-suspension-waits.py.
