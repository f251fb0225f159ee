# A provider's used revocation token worked as an identity

Status: fixed.

**Found by** a tester of keys and identities. With one issuer and audience for a provider and a trust, the token created a root.

**Cause.** The `typ` of a token was never read.

**Fix.** An identity's token must have no `typ`, or `JWT`, `JOSE` or `at+jwt`.

**Cost.** Tokens with a private `typ` are refused.

**Test.** `TestATokenForAnotherPurposeIsNoIdentity` and `test/cases/leads/revocation-token-passes-for-identity.py`.
