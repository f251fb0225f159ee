# Revoking many holders of the same carriers stalled other roots

Status: fixed.

**Found by** a tester of overload. 10,000 carriers were each rebound to 64 roots, which were revoked in one call. The birth root's shard then held an election every second, for minutes.

**Cause.** By profiles: all 640,000 holdings are in one record, which the cache encodes again for each entry. A follower answers no heartbeat meanwhile.

**Fix.** Since version 5 the carriers that were born under one epoch can be rebound 100,000 times in all, and then get `TOO_LARGE`. The entry decides that, so a refusal also speaks for an earlier try.
At that limit, with the longest names, the revoke took 5 s, with no election and no other root refused.

**Not chosen.** Records of their own would change the store, the archive and every reader of holdings, for a use that no workload has.

**Cost.** A program that rebinds more must spawn under a new root. A root that has more already keeps them.

**Limits.** The same 640,000 holdings from eight birth roots took 26 s to revoke on a crowded machine, with four elections. No other root was refused.

**Test.** `TestTheRebindsOfOneRootsCarriersAreBounded`.
