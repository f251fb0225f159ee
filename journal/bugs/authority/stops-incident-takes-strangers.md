# A stop's incident took in the other carriers of a finished run

Status: fixed.

**Found by** a tester of the fixes to stops and copies. With a stop's `--incident-id`, `permit amend` marked a stranger's effect as failed, and `root reauthorize` gave the finished run a new epoch.

**Cause.** The stop was logged as a late revoke of the whole root.

**Fix.** The attempt that logged it so was undone, and such a stop now has [an event of its own](stop-under-ended-root-is-in-no-bundle.md).
The command `revoke --carrier` had this fault in 0.6.0 too, since it waited by calling `Revoke` on each epoch in the answer. It now repeats `RevokeCarrier`.

**Cost.** The command fetches its certificates in calls of their own.

**Tests.** test/cases/authority/stops-incident-takes-strangers.py and test/cases/authority/stop-commands-incident-takes-strangers.py.
