# Many clients take a crowded cluster for silent

Found by a tester of overload. Nearly every effect failed with "the node fell silent", where it should have been slow or `OVERLOADED`.

**Cause.** By reading: a node that is about 1 s late is suspect, and its calls go again through a follower, which adds load.

**Open.** No fix was tried. A client should not reroute while all members are late. It may share [the peak's](no-recovery-after-peak.md) cause.
test/cases/overload/crowded-cluster-taken-for-silent.py shows it.
