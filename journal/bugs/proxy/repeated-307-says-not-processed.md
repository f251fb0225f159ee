# A repeated 307 said `not_processed` of a key that had taken effect

Status: fixed.

**Found by** reading the proxy's code. A client followed a 307, and its order committed. Its retry got the 307 with `Rootfence-Outcome: not_processed`, which says that nothing happened.
Worse, the API could take the very request that it had redirected before. While that attempt was open, the first node still gave the old 307 as `not_processed`.

**Cause.** The proxy made up the receipt of a repeated redirect. It also took any `IN_PROGRESS` for the followed request's.

**Fix.** A redirect is repeated only if the key has another request's answer, and it has that answer's outcome and receipt. Otherwise the sink's error stands.
The sink's look-up now also finds the answer of an open permit, such as a 202. That changes no state.

**Cost.** Each `IN_PROGRESS` takes a look-up. A leader that cannot answer it, as during an upgrade from 0.4.0, leaves the retry with 409 or 422.

**Test.** `TestARepeatedRedirectHasItsKeysOutcome` in guard/httpguard.
