# An acknowledged stop was answered as forced once its root was archived or restored

Status: fixed in part.

**Found by** a tester of the archive. A sibling's abandoned permit forced the root, which then left the nodes. The earlier stop now answered `FORCED`, and so did a carrier that never existed. A restore did the same to each stop under a live root.

**Cause.** [The stop was answered from a tombstone](../archive/pending-stop-turns-acknowledged.md), which lists no stops. The archive's notes of a live root list none either.

**Fix.** The stop recalls the record. A restore rebuilds a lost root's list from the notes of its stops, in a field of its own. Rebuilding the set of stopped carriers would change the digest of the manifest.

A stop's note also has the named carrier's other roots. Without them, the birth root's acknowledged stop could hide a pending one elsewhere.

**Open.** A rebound carrier still gets `FORCED` if its birth root was live at the loss, and an ancestor's stop had taken it there first. No note has that carrier's other roots.
The same cautious answer comes for a rebound carrier's stop from before version 7, and if the notes have only a stop's tombstone. The stop's own id and certificate stay acknowledged.

**Tests.** [The case](../../../test/cases/archive/acknowledged-stop-turns-forced.py) and `TestARestoredRootAnswersWithAStopOnlyForACarrierWithNoForgottenRoots`.
[Another case](../../../test/cases/archive/restore-forces-rebound-carriers-stop.py) shows what is open.
