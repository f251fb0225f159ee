# The same revoke again cut newer roots at a shard that had been silent

Status: fixed.

**Found by** a tester of the authority. Healthy roots that began after the outage were revoked without `--afresh`.

**Cause.** A shard's part joined the set whenever it answered.

**Fix.** A later run takes only the epochs that began before the set's first cut. That is the cluster's time, so the operator's clock counts only if no cut had been made. It names the others, and exits 1. Two neighbours: a second epoch of a root that the set had was always dropped, and `--from DIR` said nothing of a shard that the revoke had not reached.

**Cost.** It trusts the clocks of two shards' leaders to differ by less than the time since the outage began. A root that was left out wrongly is named.

**Test.** `TestAShardThatIsDownHoldsUpNoOther`.
