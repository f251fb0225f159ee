# A distrusted key came back into trust.json

**Found** by a tester of the operator's tools. `service add` wrote a leaked, retired key into the file again.

**Cause.** `Plan.Save` always wrote every retired key.

**Fix.** It leaves out a retired key that the existing file lacks. [Replaced keys](unretired-key-returns-to-trust-file.md) followed. A deleted file is still written in full.

**Test.** `TestADistrustedKeyStaysOutOfTheTrustFile`.
