# A job whose COMMIT is always cancelled runs again for ever

Status: open.

**Found by** a tester of the connectors, by reading. A watchdog of the database cancelled each slow `COMMIT` of a River job that allowed one attempt. The job ran three times, and was still queued. No run committed. By reading, a Temporal activity is repeated likewise.

**Cause.** A resolver cancels a slow `COMMIT` before it voids the attempt. So `afterFailedCommit` reports every error 57014 as `guard.ErrVoided`, which spends no attempt. PostgreSQL's error does not say who cancelled.

**Wrong guesses.** pgx's handler for cancel requests does not cause it, since the caller's context never reaches pgx during the `COMMIT`. The case's control shows that. Nor is a commit that succeeded taken for a void: the attempt's row is read first, and decides.

No fix has been tried. The holder may write the void row before the resolver does, so that row does not show who cancelled. The resolver would have to leave a mark before it cancels.

**Test.** [The case](../../../test/cases/connectors/cancelled-commit-ignores-jobs-attempts.py).
