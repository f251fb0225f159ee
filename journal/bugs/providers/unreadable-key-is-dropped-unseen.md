# A key that could not be read was dropped unseen

Status: fixed.

**Found by** a tester who tried other products' reported bugs. A thumbprint ended in `=`, so a genuine signal was refused for good, and `status` was healthy.

**Cause.** Every key that go-jose refused was skipped as one of an unknown kind.

**Fix.** Certificates, thumbprints and padding are removed before a key is parsed. A signing key of a known kind that still fails shows in `status`. The other keys go on working, and an unknown signature gets an answer that has it sent again.

**Cost.** While such a key is published, forged tokens are not refused for good either.

**Test.** `TestWhichKeysAreUsedAfterAFetch` and `test/cases/reports/unreadable-key-is-dropped-unseen.py`.
