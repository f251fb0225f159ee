# A node that returns to its address after an offline move does not rejoin

Status: fixed in part.

**Found by** a tester of replicas and disks. The authority's nodes got new ports with `--offline`, and started. Before those moves were in the map, one node was given its old port with `node set-address`. The command succeeded, and said to start the node. The node never became ready, and `status` gave its abandoned URL and blamed a link. [Changing an address](../../../docs/operating.md#changing-a-nodes-address) should need only that node's files and its start.

**Cause, before the fix.** `mayHaveMovedBack` in `peer/moved.go` is false while the map lacks a node's own move. So the other two dial only the address in their `movedPeers`, and never the one in the map.

With release 0.6.0 the node rejoins.

**Fix.** A node whose own move is not in the map also tries a peer's listed address, if that peer is calling it and the node has a `moveId`. The handshake then refuses the original of a copy.

**What is left.** An unfinished offline move that 0.6.0 made has no `moveId`, so its nodes still do not dial the listed address. That dial let [a copy act on its original](../operating/unmarked-copy-acts-on-original.md), which is worse. A call from the peer is not proof enough, since its new port may only be blocked.

**Test.** [The case](../../../test/cases/disks/node-that-moves-back-is-not-dialled.py). [Another case](../../../test/cases/disks/unmarked-node-that-moves-back-is-not-dialled.py) shows what is left.
