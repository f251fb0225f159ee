# After an upgrade, a descendant is rebound to a root where its ancestor is stopped

Status: fixed.

**Found by** a tester of the fixes to stops and copies. A grandchild was rebound aside under 0.6.0. After the upgrade its ancestor moved to a new root and was stopped. The grandchild's new child was rebound to that root, and committed there. The stop's report did warn.

**Cause.** The rebind brought a broken line, and the root took a carrier that it could not trace for an unrelated one.

**Fix.** A root that has stops [looks up the rest of the line](upgraded-stop-spares-moved-grandchild.md) before it adopts the carrier.

**Cost.** Such a rebind is `UNAVAILABLE` while an ancestor's shard or archive does not answer, and so are those that travel in the same call.

**Tests.** test/cases/authority/descendant-is-rebound-into-upgraded-stop.py and `TestAStopThatCannotTraceALineIsPartialUntilALaterLeaderCan`.
