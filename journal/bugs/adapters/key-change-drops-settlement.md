# A guard dropped a settlement that got UNAUTHENTICATED

Status: fixed.

Found by a tester of the clients. The key was revoked 2 s before its file was replaced. The permit stayed open, and `close` reported success.

**Cause.** Only passing failures were repeated in the background.

**Fix.** In Python, TypeScript and Go that refusal is repeated there too, so `close` counts it.

**Cost.** With a key that stays refused, `close` waits for its timeout.

**Test.** `test/cases/adapters/key-change-drops-settlement.py` and `sdk/vectors/guard.json`.
