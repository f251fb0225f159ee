# A token in an idempotency key reached the ledger, auditors and the API

Status: fixed.

**Found by** a tester of the proxy. An auditor's key read the live token from an export, and made an effect with it.

**Cause.** Nothing searched the key.

**Fix.** A partition's leader refuses a new effect whose key holds a token or an API key, at every kind of service. It does so after it has looked for an earlier answer, so old keys are still replayed, and no rule of the log changes. Giving up such an attempt makes no row either.

**Cost.** A client that makes its keys from its token gets `INVALID`. Rows that already hold a token keep it, so their roots must be revoked.

**Tests.** `TestNoNewRowHasASecretInItsKey` in internal/core/sink, and test/cases/proxy/token-in-key-reaches-ledger.py.
