# One broken link stops live roots

Found by a tester of the cluster under load. Two of three machines could not reach each other. After 35 s, 6 of 30 live roots had no effect, and 2 of 30 revokes were pending.

**Cause.** A partition's leader on one machine and a shard's on the other each keep their majority through the third, and they talk to each other only directly.

**Open.** No fix was tried. Calls could go through a member that reaches the leader, or such a leader could hand over.
test/cases/load/one-broken-link.py shows it.
