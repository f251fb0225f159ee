# A TypeScript activity that blocks its event loop runs again for ever, whatever its retry policy

Status: fixed.

**Found by** a tester of the connectors. Nothing was suspended or revoked. An activity with `maximumAttempts: 1` made a synchronous call of 13 s inside a guard's act. Its holder was silent for over 10 s, so the service's resolver voided the attempt, and the act threw `NotDone`. The activity was then run again and again, and its workflow never got the failure. Whatever else the activity does is repeated each time. The guide lets an activity start again at no attempt's cost only under a suspension.

**Cause.** Since 58ab0aef the guard throws `Voided` whenever `CheckPermit` no longer says to proceed, and `endingRetries` in `activity.ts` turns every `Voided` into `SUSPENDED`. The wait finds no suspension and ends at once, and nothing counts such rounds.

It is new since 0.6.0, where the activity runs once and the workflow fails.

**Fix.** The sink does not say why it withdrew a permit, but a holder can tell whether it was silent. TypeScript's guard times the ticks of its pulse, and throws no `Voided` if two were 9 s apart. In an outage of the cluster the ticks go on, so that still spends no attempt.
A Go worker that was paused had the same fault, and temporalguard now times ticks of its own while an activity runs.

**Cost.** An activity that stands still for 9 s and also meets a suspension's void spends an attempt, as on 0.6.0. Each fenced Go activity has one more goroutine.

**Test.** [The case](../../../test/cases/connectors/blocking-activity-ignores-its-attempts.py).
[That for Go](../../../test/cases/connectors/paused-activity-ignores-its-attempts.py) is run by hand.
