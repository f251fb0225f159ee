# An answer in an EBCDIC charset showed the credential

Status: fixed.

A tester of the proxy's fixes asked for IBM500, which Go cannot decode, and read the key.

**Cause.** The fix for [unknown charsets](../proxy/unknown-charset-loses-answer.md) took each for one that extends ASCII. It had also changed the test's row for an unknown charset from EBCDIC to UTF-16, which hid this. The tester, as second reader, found that.

**Fix.** Such an answer is searched as EBCDIC too, and the row is back. **Cost.** None. **Test.** `TestAnAnswerInAnotherCharsetIsSearchedToo`.
