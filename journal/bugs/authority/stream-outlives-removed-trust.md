# A stream gave certificates after its trust was removed

Status: fixed.

**Found by** a tester of keys and identities. The token also matched a trust with `revoker:self`, and the stream went on with a root that was not its own.

**Cause.** The later checks of a call assumed that a caller's roles never change. That is true only of keys.

**Fix.** A call notes an identity's reach when it begins. A stream or a waiting read ends once that has shrunk, and a resume, a grant or a rebind makes no further attempt.

**Cost.** None for API keys.

**Test.** `test/cases/access/stream-outlives-removed-trust.py`.
