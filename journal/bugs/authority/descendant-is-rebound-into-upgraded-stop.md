# After an upgrade, a descendant is rebound to a root where its ancestor is stopped

Status: open.

**Found by** a tester of the fixes to stops and copies. A grandchild was rebound aside under 0.6.0. After the upgrade its ancestor moved to a new root and was stopped. The grandchild's new child was rebound to that root, and committed there. The stop's report did warn.

**Cause.** The holder uses `StopCarrier.family` once and keeps only its own members, so it cannot trace the broken line later, and lets it in.

**Attempt.** Sending the birth root's family with the stop does not reach this. Keeping that family at the holder was not tried.

**Tests.** test/cases/authority/descendant-is-rebound-into-upgraded-stop.py.
