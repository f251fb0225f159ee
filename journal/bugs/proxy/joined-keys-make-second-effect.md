# A key that was repeated on one line made a second effect

Status: fixed.

**Found by** a tester of HTTP clients. A retry had `Idempotency-Key: k1, k1`, and the API made two orders.

**Cause.** Two header lines were refused, but their joined form passed for a new key.

**Fix.** A bare value that repeats itself between commas is refused, at the proxy and the gateway. Other commas pass, since earlier keys may have them.

**Cost.** A key such as `1,1` must be sent in quotes, as the Python and TypeScript SDKs do. It is the same key then.

**Test.** [The case](../../../test/cases/reports/joined-keys-make-second-effect.py), and `TestAKeyThatIsRepeatedOnOneLineIsRefused`.
