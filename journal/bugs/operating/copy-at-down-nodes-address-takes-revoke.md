# A marked copy at a stopped node's address acknowledged the original's revoke

Status: fixed.

**Found by** a tester of the fixes to stops and copies. While the original's authority had no leader, the revoke exited 0, and the original then committed.

**Cause.** [The earlier fix](originals-revoke-goes-to-marked-copy.md) compared an empty move id only with the source of a map. It guessed that every address in the map was the original's.

**Fix.** A client with an empty id now checks each connection too, before it carries a call.

**Cost.** One more round trip for each connection of a client from a cluster file, or of an edge's client.

**Tests.** test/cases/disks/copy-at-down-nodes-address-takes-revoke.py.
