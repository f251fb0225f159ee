# A key that is the user of Basic authentication was shown

Status: fixed.

Found by a tester of the proxy. With `KEY:api_token`, only the placeholder was masked.

**Cause.** The user counted as the key only beside a password of one byte. **Fix.** It also does if it looks random and the password does not. **Cost.** None.

**Test.** `TestOnlySecretsAreMasked`.
