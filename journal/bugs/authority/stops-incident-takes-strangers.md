# A stop's incident took in the other carriers of a finished run

Status: fixed in part.

**Found by** a tester of the fixes to stops and copies. With a stop's `--incident-id`, `permit amend` marked a stranger's effect as failed, and `root reauthorize` gave the finished run a new epoch.

**Cause.** The stop was logged as a late revoke of the whole root.

**Fix.** [That attempt](stop-under-ended-root-is-in-no-bundle.md) was undone.

**Cost.** Its bug is open again. The command `revoke --carrier` had this fault in 0.6.0 too, and the undo changes only `RevokeCarrier`. test/cases/authority/stop-commands-incident-takes-strangers.py shows what is left.

**Tests.** test/cases/authority/stops-incident-takes-strangers.py.
