# At cluster version 6, one moved directory stops a group that has two originals

Status: open.

**Found by** a tester of the fixes to stops and copies. Midway through an upgrade without an archive, all the sinks stopped, and only the last leader's directory was moved. The group stayed down, and `status` said that no member had an original.

**Cause.** The copy has the longest log. The originals cannot catch up until it leads, and [at version 6](backup-from-before-upgrade-forgets-revoke.md) it counts them as originals only once they have.

**Why it stays.** An answer of version 6 cannot tell a lagging original from a copy. Without the rule, restored backups forget an acknowledged revoke, which is worse than this outage.

**Tests.** test/cases/disks/one-moved-disk-stops-group-in-upgrade.py.
