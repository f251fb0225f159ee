# After a restore, a root whose revoke was pending had no incident

Status: fixed.

**Found by** a tester of the archive. `incident list` had the incident, and `--contains ROOT` did not find it.

**Cause.** Every incomplete epoch was taken for one that the restore had cut, which is in no incident.

**Fix.** It goes by who cut the epoch.

**Test.** `TestARootWhoseRevokeWasPendingKeepsItsIncidentInARestore`.
