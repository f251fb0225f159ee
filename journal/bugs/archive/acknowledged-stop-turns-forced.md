# An acknowledged stop was answered as forced once its root was archived or restored

Status: fixed in part.

**Found by** a tester of the archive. A sibling's abandoned permit forced the root, which then left the nodes. The earlier stop now answered `FORCED`, and so did a carrier that never existed. A restore did the same to each stop under a live root.

**Cause.** [The stop was answered from a tombstone](../archive/pending-stop-turns-acknowledged.md), which lists no stops. The archive's notes of a live root list none either.

**Fix.** The stop recalls the record. A restore rebuilds a lost root's list from the notes of its stops, in a field of its own. Rebuilding the set of stopped carriers would change the digest of the manifest.

A stop's note also has the named carrier's other roots. Without them, the birth root's acknowledged stop could hide a pending one elsewhere.

If an ancestor's stop had taken the named carrier first, the birth root's own note has those roots, from the carrier's first stop on.

**Open.** A rebound carrier still gets the cautious `FORCED` for a stop from before version 7, and if the notes have only a stop's tombstone. The stop's own id and certificate stay acknowledged.

**Tests.** [The case](../../../test/cases/archive/acknowledged-stop-turns-forced.py), [that of a rebound carrier](../../../test/cases/archive/restore-forces-rebound-carriers-stop.py) and `TestARestoredRootAnswersWithAStopOnlyForACarrierWithNoForgottenRoots`.
[Another case](../../../test/cases/archive/restore-forces-older-stop.py) shows what is open.
