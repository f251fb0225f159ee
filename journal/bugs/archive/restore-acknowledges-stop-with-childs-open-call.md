# After a restore, a stop was acknowledged while a child's call could still land

Status: fixed.

**Found by** a tester of the fixes to stops. A planner was rebound a second time after its birth root had been certified and copied to the archive. Its stop was pending for a child's call under that newest root. After a restore the same stop was acknowledged, with no word of that root.

**Cause.** The archive's copy lacked the later rebind. The tombstone's mark covers that only while a root holds the carrier, and the planner had no call of its own, so its roots had let it go.

**Fix.** The note for a restore lists the roots of each carrier that was rebound more than once, and a stop asks those too (`laterRebinds`).
Keeping the mark until the next copy would also be safe, but would turn acknowledged stops into forced ones.

**Cost.** Those notes, and the tombstones that a restore makes of them, have a new field from cluster version 7. An archive that 0.6.0 wrote lacks these rebinds, and no reader can bring them back.

**Tests.** test/cases/archive/restore-acknowledges-stop-with-childs-open-call.py.
