# A found answer showed a secret in UTF-16

Status: fixed.

**Found by** a tester of the proxy. The retry of a lost answer got the whole secret.

**Cause.** A found body was searched only as ASCII, whatever its charset.

**Fix.** The proxy keeps no found answer whose charset needs decoding. Nor does it keep one with replacement characters, which is how binary bytes come through JSON.

**Cost.** Such a retry gets 424, even if the answer had no secret.

**Test.** [The case](../../../test/cases/proxy/found-utf16-answer-shows-secret.py), and `TestAFoundAnswerIsReplayedOnlyIfItIsExact`.
