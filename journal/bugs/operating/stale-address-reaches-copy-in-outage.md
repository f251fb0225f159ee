# A marked copy acknowledged the revoke of the original's key

Status: fixed.

**Found by** a tester of the fixes to stops and copies. The original's authority was down, and a stale address in cluster.json led to the copy. The revoked key then created a root at the original.

**Cause.** [The earlier fix](originals-revoke-goes-to-marked-copy.md) compared an empty move id only with the source of a map. Other calls still went to the stale address.

**Fix.** A client with an empty id now checks each connection too, before it carries a call.

**Cost.** One more round trip for each connection of a client from a cluster file, or of an edge's client.

**Tests.** test/cases/disks/stale-address-reaches-copy-in-outage.py.
