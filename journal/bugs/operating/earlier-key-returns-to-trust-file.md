# A distrusted key of a lost cluster came back into trust.json

Status: fixed.

**Found** by a tester of the operator's tools. After a restore, `service add` wrote it again.

**Cause.** `earlier` came whole from the secrets.

**Fix.** No command changes `earlier` after a restore, so the file's own is kept. A file that is missing or does not parse is still written in full.

**Test.** `TestADistrustedKeyThatIsNotRetiredStaysOutOfTheTrustFile`.
