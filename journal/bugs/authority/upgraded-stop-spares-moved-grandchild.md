# After the upgrade, a stop spared a grandchild that 0.6.0 had rebound

Status: fixed.

**Found by** a tester of the fixes to stops. A planner and its grandchild were rebound to one root under 0.6.0. At cluster version 7 the planner's stop was acknowledged, and the grandchild went on committing there. Only the report's text warned.

**Cause.** An older rebind brought only the carrier's parent, so the new root could not trace the grandchild's line. [The first fix](stop-spares-moved-child.md) took that for a cost, although the birth root knows the line and is always asked first.

**First attempt.** The birth root sent the family in its manifest along with the stop. That missed every line through another root, and has been removed.

**Fix.** A root that finds a broken line reads the missing parents from the manifests of their birth roots, puts them into the stop's entry, and keeps them.
If that takes over a second, it cuts the carriers that it knows with a partial stop, which answers for nobody, and the call gets `OUTCOME_UNKNOWN`. The shard stores the request, so any leader makes the whole stop once it can.
At first the incident's bundle verified as whole with only the partial stop. It is now refused until the whole stop is made.

**Cost.** A stop beside such a line can take a second longer, and is not acknowledged while an ancestor's shard or archive is down, even if that line turns out to be unrelated. The root can always be revoked.
A stop's entry, a root's record and a shard's store have new fields, from cluster version 7.

**Tests.** `TestAStopTakesAMovedFamilyOrSaysThatItMayHaveSparedSome`, `TestAStopThatCannotTraceALineIsPartialUntilALaterLeaderCan`, test/cases/authority/upgraded-stop-spares-moved-grandchild.py and test/cases/authority/upgraded-stop-spares-line-born-elsewhere.py.
test/cases/authority/untraced-stop-is-acknowledged.py and test/cases/authority/untraced-stops-bundle-is-whole.py have the store down.
