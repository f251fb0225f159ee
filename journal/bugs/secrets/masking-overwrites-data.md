# Data that was no secret was overwritten

Status: fixed, with [a later fix](guessed-mask-corrupts-record.md).

Found by a tester of the proxy. A user's id that is part of a key, and a cursor that is a JWT, came back as asterisks.

**Cause.** Every long run of a key was a secret, and every JWT with the same header was another node's token.

**Fix.** A number that stands before a key's random part is not masked alone. A JWT passes if its claims can be read, differ in their names from the proxy's own token, and name no same holder.
Withholding such answers was the other way, and would have made every paged list unusable.

**Until that later fix.** An opaque word with the prefix and the length of the proxy's OAuth token is still taken for another node's.

**Tests.** `TestOnlySecretsAreMasked` and `TestOtherNodesTokensAreMasked`.
