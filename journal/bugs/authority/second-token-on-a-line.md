# Only the first token on a line was revoked

Status: fixed.

**Found by** a tester of the authority. A JSON array, a row or a log line with two tokens gave "1 of 1 acknowledged".

**Cause.** The first match of a secret stood for the whole line, in four places.

**Fix.** A line is read once. Every secret on it must be a token of this cluster, and a root's id beside them refuses the line unless the list has that root. A token is also found straight after a letter, as in `\n`.

**Cost.** The other words of such a line are looked up too.

**Test.** `TestLeakedTokens/severalTokensOnALine`.
