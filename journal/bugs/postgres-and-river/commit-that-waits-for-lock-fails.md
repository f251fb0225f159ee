# pgguard rolls back a COMMIT that waits 10 s for a lock, though nothing is revoked

Status: fixed.

**Found by** a tester of the connectors. A deferred trigger waited 13 s for a row that a report had locked. Nothing was revoked or suspended, and the caller still waited. `Do` returned `UNAVAILABLE` with "context canceled", and nothing was committed. A plain transaction commits. Release 0.6.0 promises that pgguard commits exactly what a plain transaction would, and that such a `COMMIT` is cancelled only when its attempt must be resolved.

**Cause.** `whileCommitting` gives up at a look that does not find the session working, and `committers` does not count one that waits for a lock.

Release 0.6.0 has it too.

**Fix.** The look also counts a session that waits for a lock. The caller's context still ends the wait, and so does a resolver.

**Cost.** The holder's timeout no longer frees a revoke from such a `COMMIT`. That takes a resolver that may cancel the holder's session, as the guide asks, or the end of the caller's context.

**Test.** [The case](../../../test/cases/connectors/commit-that-waits-for-lock-fails.py).
