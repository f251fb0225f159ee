# An attempt that a follower of 0.4.0 left open holds its revoke after the upgrade

**Found by** a tester of upgrades. Each sink had an attempt open at its embedded upstream when it was stopped and upgraded. Only the leader's was settled.

**Cause.** [A resolver now voids only what it knows to be its own](second-resolver-voids-transactions.md). 0.4.0 marks no attempt, so only the node with the holder's lock knows one.
But a node's resolver is given only the partitions that it leads.

**Open, and not tried.** It is a wait, where the rule before it gave a false acknowledgement, so that fix stays.
The sweep for dead holders lists all partitions, and could resolve these. A resolver that claims the empty scope settles them.

**Test.** test/cases/disks/upgraded-follower-never-voids.py.
