# A copy that no offline move has marked passed for the original

Status: assumed. A part was fixed, and the promises leave out the rest.

**Found by** reading, while [the other bugs of copies](copy-acknowledges-originals-revoke.md) were fixed. A drill on a copy that 0.6.0 had moved revoked the original's root.

**Cause.** Such a copy has `movedPeers` with no URLs, and no `moveId`. Its nodes handed out the map's URLs, which are the original's. A link also dialled the listed address whenever the new one failed.

**Fix.** A node works a missing URL out from the move, since the client port moves with the peer port. While the map lacks the node's own move, its file is not stale, so it dials no listed address of a moved peer.

**Cost.** A hand-written move that changes only a peer port must now give the `url`.

**Rejected.** An id made from `movedPeers` would part the upgraded nodes of a moved cluster from those of 0.6.0. Refusing such files would stop that cluster.

**No fix exists for a copy that keeps an address of the original's.** Suppose that only some of its nodes were moved without an id, or none. Its files are then exactly those of a real cluster in which those nodes have moved and the others have stayed.
That cluster's nodes and clients must call the ones that stayed, and the original's nodes give the same answers in both cases. Likewise, once the copy's map has a node's own move, that node cannot tell a peer that has moved back from the original's.

**Tests.** test/cases/disks/unmarked-copy-acts-on-original.py, `TestAMoveWithoutAURLNeverGivesTheListedOne` and `TestACopyWhosePeerIsDownDoesNotDialTheOriginal`. test/cases/disks/unmoved-copy-acts-on-original.py shows what is left.
