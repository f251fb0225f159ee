# pgguard rolled back every COMMIT that took over 10 s

Status: fixed.

Found by a tester of the connectors. A transaction whose deferred trigger took 12 s could never commit, although its caller had no deadline.

**Cause.** `COMMIT` had the fixed timeout of the guard's own steps, but it also runs the caller's deferred work.

**Fix.** It runs for as long as the caller's context does, and 10 s more.

**Cost.** Without a deadline, a `COMMIT` on a silent connection waits as a plain one would. A resolver can still decide its attempt.

**Test.** test/cases/connectors/slow-commit-never-commits.py, and `TestACommitLastsAsLongAsItsCallerAndALittleMore` in guard/pgguard.
