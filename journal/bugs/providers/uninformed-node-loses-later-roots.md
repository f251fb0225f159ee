# A provider's retry revoked roots that an uninformed node had created since the first delivery

Status: fixed in part.

**Found by** a tester of providers' events. Two of six authority nodes heard of a delivery that failed, and then fell silent. The person got roots through another node, and the retry revoked them.

**Cause.** A node that owed a shard [a bound](signal-retry-takes-later-roots.md) took it from the roots that were live when it could pay, which included the later ones.

**Fix.** From cluster version 7 the node tells the shard how long it has owed the bound. The shard's leader remembers when it was asked for each of its latest epochs, and leaves those that are younger out of the bound.
That compares two ages and not two times, so it needs only the rates of clocks that leases assume. The leader goes by the greater of its two clocks' ages, and an epoch that it does not remember counts as old.
A retry also waits until its own node has paid that event's debt, since the first bound that a shard gets stands.

**What failed.** With one request for each page, half of the later roots were still revoked in one run. A request that is held up carries too short an age, so the node now asks again after a slow answer.

**Cost.** A leader keeps up to 65,536 times in memory. A payment of several debts reads the shard's live roots up to four times, where it read them once.

**Still open.** The ages are not stored. After a change of the shard's leader or a restart of the nodes that knew, the retry still revokes the later roots. Stored times would have to be compared across machines, and a wrong clock would then spare a disabled person's agent.
For the same reason the roots of the first sixteenth of the debt's age are revoked, and so are those before the newest debt that shares its reading.

**Tests.** test/cases/access/uninformed-node-loses-later-roots.py and `TestALateSignalsBoundLeavesOutOnlyEpochsThatAreKnownToBeYounger`. test/cases/access/new-leader-loses-later-roots.py is expected to fail.
