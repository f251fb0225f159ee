# After the upgrade, a stop spared a grandchild that 0.6.0 had rebound

Status: fixed in part.

**Found by** a tester of the fixes to stops. A planner and its grandchild were rebound to one root under 0.6.0. At cluster version 7 the planner's stop was acknowledged, and the grandchild went on committing there. Only the report's text warned.

**Cause.** An older rebind brought only the carrier's parent, so the new root could not trace the grandchild's line. [The first fix](stop-spares-moved-child.md) took that for a cost, although the birth root knows the line and is always asked first.

**Fix.** A birth root that began before version 7 sends the family in its manifest along with the stop, and each other root takes those carriers and their descendants too.

**Still open.** An older rebind of a descendant is still missed if both it and its parent were born under a root that the named carrier never had. The report then says that it cannot tell, but the stop is acknowledged.
Asking that third root would let a silent shard delay the cut. Calling every stop forced beside a line that cannot be traced would force stops of unrelated carriers for good. Having home shards send the missing ancestors after the upgrade would close it, and was not tried.

**Cost.** Such a stop's requests and entries have the family's ordinals, from cluster version 7.

**Tests.** `TestAStopTakesAMovedFamilyOrSaysThatItMayHaveSparedSome` and test/cases/authority/upgraded-stop-spares-moved-grandchild.py. test/cases/authority/upgraded-stop-spares-line-born-elsewhere.py is expected to fail.
