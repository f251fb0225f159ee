# A removed service that used OAuth has another service's answers withheld for good

Status: fixed.

**Found by** a tester of the HTTP proxy. A service at an unrelated API had used OAuth, and was removed. Its tokens had expired. The only service that still used OAuth read a ticket with the text `Bearer YOUR_ACCESS_TOKEN_FROM_THE_DASHBOARD`, and its agent got 424. `service end-secrets` answered `NOT_FOUND` for the removed service, so the operator could not end this.
docs/guides/credentials.md says that such text is withheld if several services use OAuth.

**Cause.** `describeSiblings` in internal/core/control/accesstokens.go clears `AloneWithTokens` for every recorded token of another service, also an expired one. Nothing drops the tokens of a service that records no more.

Release 0.6.0 answers 200. By its changelog it overwrote such text, whatever other services did. The refusal is new.

**Fix.** [Traces](sibling-service-shows-oauth-token.md) replace the guess, which now applies only while a token without a trace is valid.

**Test.** [The case](../../../test/cases/proxy/removed-oauth-service-withholds-answers.py).
