# A distrusted key that was not yet retired came back into trust.json

Status: fixed.

**Found** by a tester of the operator's tools. It was removed after `rotate signing use`, and `service add` wrote it again.

**Cause.** Only retired keys were left out.

**Fix.** So is every key older than the active one. The active key and a newer one are always written.

**Test.** `TestADistrustedKeyThatIsNotRetiredStaysOutOfTheTrustFile`.
