# A second boundary took an override past the check

Status: fixed.

A tester of the proxy's fixes sent `xboundary=b; boundary=c`. The proxy read the parts of `c`, and real PHP read those of `b`, with `_method=DELETE`. Release 0.4.0 has it too.

**Fix.** A multipart type in which a search could find another boundary is refused. **Cost.** None for a client that names one.

**Test.** `TestARequestWithTwoReadingsIsCheckedByBoth`.
