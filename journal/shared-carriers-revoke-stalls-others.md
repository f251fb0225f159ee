# Revoking many holders of the same carriers stalls other roots

Found by a tester of overload. 10,000 carriers were each rebound to 64 roots, which were revoked in one call. The birth root's shard then held an election every second, for minutes.

**Cause.** By profiles: all 640,000 holdings are in one record, which the cache encodes again for each entry. A follower answers no heartbeat meanwhile.

**Open.** No fix was tried. Holdings need records of their own, or must count towards a root's size.
test/cases/overload/shared-carriers-revoke-stalls-others.py shows it.
