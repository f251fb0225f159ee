# A call about a healthy shard's root failed for another shard's fault

Status: fixed.

**Found by** a tester of the core. With one of four shards down, a quarter of the Python client's revokes and suspensions by name failed, and the root went on. `rootfence resume` hung as often.

**Cause.** A call without epochs first reads the set that its request id means. The clients drew that id at random, so any shard could keep it.

**Fix.** They draw an id that the first root's shard keeps. The Go client asks its map. The Python and TypeScript clients know no slots, and draw until the first 10 bits of the id's slot are the root's.
That is exact for 2, 4 or 8 shards. With three it can miss for about one root in 500, which then behaves as before.

**Not tried:** pinning the id at the root's shard in the node. A retry through an older node would look elsewhere, and could hit a newer epoch.

**Cost.** About 1,000 hashes for each such call in those two clients. An id that the caller gives still needs its own shard.

**Tests.** `TestAMadeUpIDNeedsNoSecondShard`, and a test of the same name in each of the other clients.
