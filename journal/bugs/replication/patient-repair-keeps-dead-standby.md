# A longer time for repair kept a dead standby

Status: fixed.

**Found by** a tester of the replicas. After `node repair on --after 20m`, a restart waited for a standby that had been silent for over the three minutes that the manual names.

**Cause.** A standby was dropped after the longer of three minutes and repair's time.

**Fix.** It is dropped after three minutes. That had to follow [the mark of a leaving voter](leaving-voter-is-not-awaited.md), which until then only the list of standbys protected.

**Cost.** A spare that takes longer to reboot must become a standby again, which needs every member to answer.

**Tests.** `TestStandbys`, and test/cases/replicas/patient-repair-keeps-dead-standby.py.
