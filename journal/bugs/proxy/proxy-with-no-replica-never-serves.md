# A proxy on a node with no replica of its service answered 503 for good

Status: fixed.

**Found by** the last check of a record under faults. With four sink nodes and `"partitions": 1`, the fourth proxy refused every request, while `status` and `/readyz` looked healthy. It served in 0.4.0.

**Cause.** [A new proxy waits to hear what to mask](../secrets/added-node-shows-former-secret.md), and its peers told only nodes that had had a replica. That fix took "no replica" for a passing state, but `init` makes such nodes.

**Fix.** Secrets pass between the nodes whose certificate names the service, or that the map has given a replica. A node with no replica is not ready while it waits.

Answering such a node was not enough, since it must also be told of each new token and key. The map does not show it, and a certificate is known only after a handshake.
So a proxy first greets, with no secret, each node that it has not met. It tries again every 2 s while one is silent.
Answers count only if a node with a replica has given one, or two added nodes would take each other's word.

Release 0.4.0 refuses the note of such a node. It has no former secret to tell, so its refusal is enough, and the upgrade goes on in any order.
With OAuth it keeps back its tokens, so the proxy refuses until one with a replica is upgraded. [The node is ready meanwhile](../secrets/oauth-upgrade-has-no-ready-first-node.md).

**Cost.** Each proxy connects to every node. While a node that it has never met is down, its first request and its first token wait 0.5 s.
A certificate of the first release names no service, so its node still needs a replica. `/readyz` says so.

**Tests.** `TestANodeWithNoReplicaIsReadyAndServesOnceItCanMask` in guard/httpguard, `TestNotesPassBetweenAllNodesOfAServiceAndNoOthers` in internal/server/admin,
and `TestAPeerThatKeepsItsTokensInformsOnlyAProxyWithoutOAuth` in guard/internal/outbound.
