# A distrusted key came back into trust.json

Status: fixed, by [the keys' fingerprints](../../key-fingerprints.md).

**Found** by a tester of the operator's tools. `service add` wrote a leaked, retired key into the file again.

**Cause.** `Plan.Save` always wrote every retired key.

**Fix.** It leaves out a retired key that the existing file lacks. [Replaced keys](unretired-key-returns-to-trust-file.md) followed.

**Until that later fix.** A file that is missing or does not parse is written in full, as test/cases/operator/broken-trust-file-regains-key.py shows. No fix was tried: each command would have to refuse such a file before it changes anything.

**Test.** `TestADistrustedKeyStaysOutOfTheTrustFile`.
