# A suspension that voided an effect spent the activity's attempt

Status: fixed.

Found by a tester of the connectors. An activity with one attempt was in a voidable effect when its root was suspended, and the workflow failed.

**Cause.** A voided attempt ends with `UNAVAILABLE`, and only `SUSPENDED` was waited out.

**Fix.** In Go, `guard.ErrVoided` is waited out too, and the next run learns whether a suspension or a revoke was behind it.

**Cost.** Other voids spent no attempt either, until [that of a silent holder](blocking-activity-ignores-its-attempts.md) was told apart.

**Test.** test/cases/connectors/suspension-spends-activitys-attempt.py.

**The attempt that failed.** TypeScript's guard has no such error, so any `NotDone` was waited out if the carrier's first root, or one of its services, was suspended or revoked when the act ended.
That guess holds for ever after a rebind, so [an upstream's own `NotDone` was retried without end](rebound-activity-is-retried-for-ever.md). It was undone.

**Fix in TypeScript.** When a voidable act throws `NotDone`, the guard checks that very permit before it settles it. If the sink has withdrawn the permit, the error is a `Voided`, which the workflow waits out. Each repeat needs a new permit that is admitted and then withdrawn, so neither a rebind nor another service's suspension can make a loop.
This costs one more call for each such `NotDone`, and the settlement waits up to 2 s for it. An upstream's own `NotDone` that meets a suspension is repeated once, after the resume.

**Test.** test/cases/connectors/suspension-spends-typescript-activitys-attempt.py.
