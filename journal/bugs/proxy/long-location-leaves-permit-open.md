# An answer with a very long `Location` left its permit open

Status: fixed.

**Found by** a tester of the proxy's redirects, as a lead. With a `Location` of 70 KiB the agent got 504, and a revoke of its root waited.

**Cause.** The proxy read at most 64 KiB of an answer's headers. A longer answer counted as none.

**Fix.** It reads 4 MiB, which is more than any client takes. The agent gets the answer, and the permit ends. A replay gets 424 with the receipt, as for any answer that is too long to keep.
Headers beyond that still count as no answer, since an end that was not read is not proved.

**Cost.** An API can make the proxy hold 4 MiB for one answer.

**Test.** `TestAnAnswerWithAVeryLongLocationEndsItsPermit` in guard/httpguard.
