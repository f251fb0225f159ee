# A resolver's question and a gateway's handshake skipped the record of secrets

Status: fixed in part.

**Found by** a reader of [the witnesses' rule](../../witnesses-of-secrets.md).

**Cause.** Only an agent's request checked the record. A resolver's question could carry a new key first, and its answer was stored for replays by a proxy that lacked a secret. A node with no port of its own recorded nothing.
A gateway served its handshake as it had masked it at its start. A proxy that had never met OAuth did not ask whether tokens were recorded.

**Fix.** [`Keeper.Lend`](former-upstreams-token-shows.md) holds a question back until its secrets are recorded, at every node. A found answer is withheld unless the proxy can mask everything. A gateway checks and masks its handshake each time that it serves it. From cluster version 7 the record says whether it has tokens.

**Still open.** A proxy that a program embeds without `Store`, `Peers` and `Witnesses` knows only its own secrets. `TestEmbeddedProxiesStillShowEachOthersSecrets` in guard/httpguard expects that.

**Cost.** A revoke can wait for the control group after a rotation. A gateway that lacks a secret refuses `initialize` and `tools/list` too, and so does [one whose sinks are away](../mcp/handshake-needs-cluster.md).

**Tests.** `TestASecretIsLentOnlyOnceItIsRecorded` in guard/internal/outbound, and `TestAGatewayThatLacksASecretGivesNothingOfItsHandshake` in guard/mcpguard.
