# Moving nodes back after `set-address --offline` stopped every service

Status: fixed.

**Found by** a tester of the operator's tools. The authority was moved offline, and later moved back one node at a time. The sinks then reached none of its nodes.

**Cause.** `movedPeers` says where a node is while the map has its old address. The entry stays in the other machines' files, and applied again once the map had that address again.

**Fix.** After a failed dial, a link tries the other of the two addresses. Certificates tell who answers. Tying the entry to a version of the map, as was proposed,
would need a version for each node's entry, since every other move raises the map's.

**Cost.** While such an entry applies, a reconnection can take one failed dial longer, up to 1.5 s.

**Test.** `TestAMoveDoesNotHideANodeThatHasMovedBack`.
