# A Go activity whose effect was not sent runs again for ever, whatever its retry policy

Status: fixed.

**Found by** a tester of the connectors. Nothing was suspended or revoked. An activity with `MaximumAttempts: 1` guarded an effect whose upstream was down, and `Act` returned `Result{Kind: NotSent}`, which is documented as a request that provably never left. The activity was run again and again, and its workflow never got the failure. With `NotDone` it fails once. The guide lets an activity start again at no attempt's cost only under a suspension.

**Cause.** `job.failure` in guard/job.go gives `ErrVoided` as the cause whenever a failed attempt has no error of its own, also if no resolver was involved. `endRetries` in temporalguard turns every `ErrVoided` into `SUSPENDED`. The wait finds no suspension and ends at once, and nothing counts such rounds.

It is new since 0.6.0, where the activity runs once and the workflow fails.

**Fix.** The guard gives the kind `NotSent` a cause of its own. `ErrVoided` now means that `Act` said so, or that a resolver settled the attempt first.

**A wrong guess.** To ask for `IsNotDone` beside `ErrVoided` mended the case, but the error of `Do` never has that mark, so no void would have been waited out.

**Cost.** An `Act` that reports a void with the kind alone spends an attempt. It should return `NotDone(ErrVoided)`.

**Test.** [The case](../../../test/cases/connectors/unsent-effect-ignores-activitys-attempts.py).
