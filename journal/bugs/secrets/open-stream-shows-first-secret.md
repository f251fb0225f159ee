# A stream that was opened in observe mode showed the service's first secret

Status: fixed.

**Found by** a tester of the proxy. A caller without a token followed a stream while the operator set the first credential.

**Cause.** With no secret at its start, an answer was never searched. A fenced answer that was compressed or cut by a `Range` had the same gap.

**Fix.** Such an answer is broken off at its first read after a secret has come into use. Its headers are always masked.

**Cost.** Those streams end once, when a service gets its first secret. Like every other answer, they now need news from the witnesses.

**Tests.** `TestAnUnsearchedAnswerEndsAtTheFirstSecret` in guard/httpguard, and test/cases/leads/open-stream-shows-first-secret.py.
