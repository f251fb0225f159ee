# A stop under a finished run was in no incident

Status: fixed.

**Found by** a check of clients' records. A run finished while a carrier's call was open. That carrier's stop was pending, but the incident's bundle was whole and verified.

**Cause.** The run's own cut answered the stop, so nothing was written, and nothing tied that epoch to the key and its reason. A revoke already had a rule for this.

**Attempt.** Such a stop was logged as a late revoke of the whole root. That used up the root's one late revoke, so [a later incident lacked the root](stop-keeps-root-out-of-later-incident.md). It also [put the root's other carriers into the stop's incident](stops-incident-takes-strangers.md). It was undone.

**Fix.** The first stop of each carrier under such a root logs a `late-stop`. The incident's bundle then has the root's certificate, but `GetIncident` lists the root apart, in `endedFirst`, so no command acts on it.

**Cost.** The root's record and tombstone list those carriers, from cluster version 7. `incident list` counts the root once for each of them.

**Test.** test/cases/authority/stop-under-ended-root-is-in-no-bundle.py.
