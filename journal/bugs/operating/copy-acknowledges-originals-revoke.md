# A backup under test acknowledged the original's revoke

Status: fixed in part.

**Found by** a tester of disks and backups. A copy of a cluster's files got its own ports with `node set-address --offline`. The help's next step, run with the copy's cluster file, changed the original's map. The original's clients then went to the copy, which certified a revoke while the original went on committing.

**Cause.** The copy had the original's id, keys and map, so nothing told the two apart. `GetMap` handed out the map's URLs, which an offline move had not changed. A link also dialled the listed address whenever the new one failed.

**Fix.** Each offline move draws a `moveId`, and writes it into the plan, each `node.json`, each `edge.json` and `cluster.json`.

- Peers put the id into the name of their protocol in the TLS handshake. So an original of any release refuses the copy.
- A client or an edge that has an id asks for the server's on each new connection, before any call. The client compares, since the original may run an older release. This covers a copy of which only some nodes were moved.
- `movedPeers` has each new URL, and `GetMap` hands that out. An entry can [outlive its move](moving-back-after-offline-move.md), so the listed URL is used again once the node has answered at its listed address.

**Cost.** After an offline move, every node must get its file before it can rejoin, and must run a release that knows the field. Edges and copies of `cluster.json` that have an earlier id need the new one. A client with an id spends one more round trip on each connection.

**Rejected.** A check between peers alone leaves this bug, since the client takes the first wrong step. Having peers compare addresses would not separate the nodes that a copy has left at their old ports.

**Still open.** [A copy that no offline move has marked](unmarked-copy-acts-on-original.md).

**Test.** test/cases/disks/copy-acknowledges-originals-revoke.py, `TestOnlyNodesOfOneOfflineMoveArePeers`, `TestAMovedCopysCommandsLeaveTheOriginalAlone` and `TestAnOfflineMoveReachesEveryFile`.
