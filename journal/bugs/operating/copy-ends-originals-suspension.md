# A backup under test ended the original's suspension of a service

Status: fixed.

**Found by** a tester of disks and backups. With the copy's sinks stopped, a resume in the copy let the original commit 40 of 40 effects at a suspended service.

**Cause.** When a dial failed, the copy's link tried the listed address. The original's sinks took the copy's newer map from it.

**Fix.** Peers compare the id of their last offline move. See [the account of the false acknowledgement](copy-acknowledges-originals-revoke.md).

**Test.** test/cases/disks/copy-ends-originals-suspension.py.
