# A watch panicked a Go workflow whose worker wraps activities' futures

Status: fixed.

**Found by** a tester of [the watches](temporal-child-waits-after-resume.md), which had brought it in. After a suspension of over 15 s, every task of the workflow panicked, also after the resume.

**Cause.** A watch starts with `workflow.ExecuteActivity`, which passes all interceptors, also those outside the fence. Its future went to `outcomeOf`, which takes only the SDK's own type.

**Fix.** `wasAnswered` reads the ready future with `Get`. It costs nothing.

**Test.** The Go worker of test/integration/temporal wraps each watch's future, so the scenario `long suspension` does not finish without the fix.
