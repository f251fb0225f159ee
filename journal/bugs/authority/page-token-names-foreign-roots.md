# Page tokens named other issuers' roots

Status: fixed.

**Found by** a tester of the authority. A limited key could decode the id of a foreign root from each token.

**Cause.** A token has the last root that the shard looked at.

**Fix.** From version 5, a limited key gets that place padded and encrypted, with a key that is derived from the token key.

**Cost.** Its listing must start again if that token key is retired meanwhile. The number of empty pages still shows roughly how many foreign roots match.

**Test.** `TestLeastAuthority/aLimitedKeysPageTokens`.

Ending pages only at the key's own roots would have needed no cipher, but would have left a page's work unbounded.
