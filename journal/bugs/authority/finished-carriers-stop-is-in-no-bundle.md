# A bundle was called whole although it lacked a stopped carrier with an unknown outcome

Status: fixed.

**Found by** a tester of the authority. A seal had left a finished carrier in the manifest. Its stop exited 0, but was in neither the audit log nor the incident, whose bundle verified as quiescent.

**Cause and fix.** [The seal stood in for the stop](stop-of-finished-carrier-takes-siblings-fate.md), and a seal is in no incident. The carrier now gets a stop of its own.

**Test.** [The case](../../../test/cases/authority/finished-carriers-stop-is-in-no-bundle.py).
