# The proxy cut off a read that would have ended by itself

Status: fixed.

**Found by** a tester of the proxy. A download had 70 s left at its root's revoke. The proxy broke it off after a minute, so its end was never proved, and the revoke waited for a person.

**Cause.** Every unwanted read got one minute, although only a declaration makes cutting it off end its permit.

**Fix.** Without such a declaration a read gets as long as a write: the timeout, and at least ten minutes. Some limit must stay, or a subscription would keep its place
at the proxy for good, even after a person has settled it. The guide now names both limits.

**Cost.** An endless stream keeps its place for ten minutes after its agent has gone.

**Test.** `TestAnUnwantedReadIsCutOffEarlyOnlyIfThatEndsItsPermit` in guard/httpguard.
