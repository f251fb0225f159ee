# A client said `KEY_REUSED` of a revoke that had cut its root

Status: fixed.

**Found by** a tester of the fixes to request ids. A revoke of an exact epoch had a used id, whose shard was silent. The node cut the root and said `OUTCOME_UNKNOWN`.
The client's retry got `KEY_REUSED`, which promises that nothing has changed.

**Cause.** All three clients took `KEY_REUSED` to hold for the earlier attempts. That is false since [exact epochs are cut with an unchecked id](../authority/request-id-of-exact-epochs.md).

**Fix.** After an uncertain attempt at `Revoke` or `Suspend`, they give `OUTCOME_UNKNOWN`, with the `KEY_REUSED` in its message.

**Cost.** A call by name or by label gets that vaguer answer too, though it has changed nothing.

**Tests.** `TestAReusedIDDoesNotHideThatAnEarlierAttemptMayHaveStoppedRoots`, and a test of the same name in each of the other clients.
