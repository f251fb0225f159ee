# Revoking a key on old disks hid the control group's rollback

Status: fixed.

**Found by** a tester of the archive, by reading. A script of the simulator showed it: the control group lost one change, such as the revoke of a key,
an operator revoked another key while the store was down, and the group then passed its check. The first key worked again.

**Cause.** The check compared only versions, and a suspect group may revoke keys, which raises its version.

**Fix.** From cluster version 5 a restore point names the revoked keys. The group must have revoked each of them, and the versions are compared without the revokes.

**Cost.** A restore point grows by those names.

**Tests.** "an old disk revokes a key in place of …" in `TestControlRollbackScripts` and `TestAStoredRevokeOfAKeyHidesNoLostChange`, which took the place of a script at version 6 and its mutant once no leader ran at that version.
