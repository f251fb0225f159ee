# A SOAP request with one boundary was refused

Status: fixed.

Found by a tester of the proxy's fixes. A Content-Type with an escaped quote before its boundary got 400. No release had this bug.

**Cause.** [The check for a second boundary](boundary-decoy-passes-override.md) allowed no backslash in quotes. **Fix.** It does. **Cost.** None. **Test.** A row of `TestARequestWithTwoReadingsIsCheckedByBoth`.
