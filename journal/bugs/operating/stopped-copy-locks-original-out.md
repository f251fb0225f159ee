# Stopping a backup under test made the original refuse every API key

Status: fixed.

**Found by** a tester of disks and backups. After the copy's nodes were stopped one by one, the original's had keys that their cluster never had, and a revoke got `STALE_VIEW`.

**Cause.** The copy's remaining nodes dialled each stopped node's listed address, and offered their state to the original.

**Fix.** Peers compare the id of their last offline move. See [the account of the false acknowledgement](copy-acknowledges-originals-revoke.md).

**Rejected.** A node could fall back to the control group's state by itself, but the same sign also shows a control group that was rolled back.

**Test.** test/cases/disks/stopped-copy-locks-original-out.py.
