# A distrusted key came back into trust.json

**Found** by a tester of the operator's tools. `service add` wrote a leaked, retired key into the file again.

**Cause.** `Plan.Save` always wrote every retired key.

**Fix.** It leaves out a retired key that the existing file lacks. A key that is not yet retired, or a deleted file, is still written in full.

**Test.** `TestADistrustedKeyStaysOutOfTheTrustFile`.
