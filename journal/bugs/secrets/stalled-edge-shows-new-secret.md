# An edge that had stalled showed a new secret

Status: fixed.

Found on a second reading, before any release. A proxy told each edge of a new secret, waited half a second, and then used it. An edge that was paused or cut off with a call under way masked the answer by what it knew before.
That showed a rotated key as well as OAuth access tokens. A missed token was told again only when its owner next served a request, so the gap could last for the token's life.
An edge whose own note reached no node also used its token.

| option | result |
|---|---|
| Use no secret until every edge has taken it, or has lost its lease | A dead edge would hold each rotation and each new token for 10 s, and an answer that was under way would still be masked by old news |
| Ask a node before masking each part of each answer | It needs no clock, but costs a round trip for every 32 KiB |
| **Mask only by news of the last second, and hold a secret for that second if any peer was silent** | Chosen |

**Fix.** After it has read a text, an edge checks that a node has answered a question that it put less than a second ago. It asks ahead while it is busy. If no node answers for 10 to 15 s, the answer is withheld.
An edge uses no secret until a node has taken it. This replaces the edge's catching up after 10 s of silence.

**Cost.** An edge makes up to two small calls a second for each service in use. The first answer after a quiet second waits one round trip, with its permit open. While a node or an edge is silent, a new secret waits one more second. None of this was timed.

**What remained.** An edge knew only what the node that it asked knew, and a node that was cut off could lack a token. [Both now ask a majority](../../witnesses-of-secrets.md).

**Tests.** `TestAStalledEdgeMasksTheSecretsThatItMissed` failed for both kinds of secret. `TestEdgesAndNodesMaskEachOthersSecrets` had been allowed to retry, and is strict again.
`TestASecretWaitsUntilAnUntoldSubscriberMustAsk` and `TestASubscriberSendsNoTokenOfWhichNobodyHasHeard` cover the sender's side.
