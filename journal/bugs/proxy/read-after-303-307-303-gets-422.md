# A read at the end of 303, 307 and 303 got 422 at another proxy

Status: fixed.

**Found by** a tester of the proxy's redirects.

**Cause.** Another proxy learns of a 303 from the key's kept answers, and that walk stops at a 307.

**Fix.** A 303 that a read gets on its way is noted at the sink, as [its 307 is](redirect-303-then-307-gets-422.md).

**Cost.** One note for each such 303.

A write's own 303 whose body is too long to keep was [fixed later](long-303-gets-422-elsewhere.md).

**Test.** `TestAReadAfterASecond303CanGoToAnotherProxy`.
