# A stop kept its finished root out of a later revoke's incident

Status: fixed in part.

**Found by** a tester of the fixes to stops and copies. A run finished with a call open, and one of its carriers was stopped. The root's later revoke was pending, but its incident lacked the root, and the bundle verified.

**Cause.** The stop was logged as the root's late revoke, of which there is only one.

**Fix.** [That attempt](stop-under-ended-root-is-in-no-bundle.md) was undone.

**Cost.** Its bug is open again. The command `revoke --carrier` had this fault in 0.6.0 too, and the undo changes only `RevokeCarrier`. test/cases/authority/stop-command-keeps-root-out-of-incident.py shows what is left.

**Tests.** test/cases/authority/stop-keeps-root-out-of-later-incident.py.
