# Auditors could read the secret in a trust's keys URL

Status: fixed.

**Found by** a tester of keys and identities. It was in `identity list --json`, and in `status` while the issuer failed.

**Cause.** The list gave the stored trusts, and the error of a fetch spelled the address.

**Fix.** The error hides it, and the list hides it from everyone but operators.

**Cost.** Segments of the path that could be a key are hidden too.

**Test.** `TestNoStoredTextShowsAnAuditorASecret` and `test/cases/access/trusts-keys-url-shows-secret.py`.
