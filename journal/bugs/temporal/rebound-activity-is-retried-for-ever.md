# A rebound TypeScript activity was retried without end

Status: fixed.

Found by a tester of the changes to the Temporal connectors, before their release. An activity with one attempt was rebound, and its upstream threw `NotDone`. The upstream was called five times in 25 s, and the workflow never got the failure.

**Cause.** Any `NotDone` was taken for a void if the carrier's first root was not running, or if any of its services was suspended.

**Fix.** That guess is removed.

**Cost.** [The bug that the change was for](suspension-spends-activitys-attempt.md) came back, and its entry has the later fix.

**Test.** test/cases/connectors/rebound-activity-is-retried-for-ever.py.
