# An answer whose charset is in no registry was withheld

Status: fixed.

A tester of the proxy's fixes had an API say `utf-8-sig`, or `utf8mb4`. Each of its answers was lost.

**Cause.** [Searching other charsets](../secrets/utf16-answer-shows-credential.md) took an unknown name for one that cannot be searched. No release had this bug.

**Fix.** Such an answer is searched as it is, and without its zeros. **Cost.** It is not streamed. **Test.** `TestAnAnswerInAnotherCharsetIsSearchedToo`.
