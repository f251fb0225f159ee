# A stop kept its finished root out of a later revoke's incident

Status: fixed.

**Found by** a tester of the fixes to stops and copies. A run finished with a call open, and one of its carriers was stopped. The root's later revoke was pending, but its incident lacked the root, and the bundle verified.

**Cause.** The stop was logged as the root's late revoke, of which there is only one.

**Fix.** The attempt that logged it so was undone, and such a stop now has [an event of its own](stop-under-ended-root-is-in-no-bundle.md).
The command `revoke --carrier` had this fault in 0.6.0 too, since it waited by calling `Revoke` on each epoch in the answer. It now repeats `RevokeCarrier`.

**Cost.** The command fetches its certificates in calls of their own.

**Tests.** test/cases/authority/stop-keeps-root-out-of-later-incident.py and test/cases/authority/stop-command-keeps-root-out-of-incident.py.
