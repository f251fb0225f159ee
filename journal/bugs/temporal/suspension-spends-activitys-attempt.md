# A suspension that voided an effect spent the activity's attempt

Status: fixed.

Found by a tester of the connectors. An activity with one attempt was in a voidable effect when its root was suspended, and the workflow failed.

**Cause.** A voided attempt ends with `UNAVAILABLE`, and only `SUSPENDED` was waited out.

**Fix.** In Go, `guard.ErrVoided` is waited out too, and the next run learns whether a suspension or a revoke was behind it. TypeScript's guard has no such error, so a `NotDone` is waited out if the carrier's first root, or one of its services, is suspended or revoked when the act ends.

**Cost.** Other voids, such as that of a silent holder, spend no attempt either. In TypeScript each `NotDone` costs two reads.

**Test.** test/cases/connectors/suspension-spends-activitys-attempt.py, and typescript-workflow-loses-live-work.py beside it.
