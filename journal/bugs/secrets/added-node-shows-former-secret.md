# A node that was added showed former secrets and other nodes' tokens

Status: fixed.

**Found by** a tester of the proxy. After `node add` and `node replace`, the new node gave an agent a former secret. It and the old nodes also showed each other's OAuth tokens.

**Cause.** A new node asks its peers before it has a replica, when they refuse its note. It counted those refusals as answers, and never asked again.

**Fix.** A peer counts only if it has taken the note, and the node's own map must give it a replica. Until then the node asks again, at a request, every 2 s.

**Cost.** An added node's proxy answers 503 until it has a replica, and for up to 2 s after. [A later fix](../proxy/proxy-with-no-replica-never-serves.md) ended the need for a replica.

**Test.** `TestANodeWithNoReplicaHasNotToldItsPeers` in internal/server/admin.

**The first fix broke the upgrade from 0.3.0.** Its nodes answer without a note, so the first upgraded proxy gave 503 until another was upgraded.
`TestARootKeepsItsUpstreamKeysAcrossTheUpgrade` found that. A node of that release now counts as having answered.
