# A stop under a finished run was in no incident

Status: fixed.

**Found by** a check of clients' records. A run finished while a carrier's call was open. That carrier's stop was pending, but the incident's bundle was whole and verified.

**Cause.** The run's own cut answered the stop, so nothing was written, and nothing tied that epoch to the key and its reason. A revoke already had a rule for this.

**Fix.** From cluster version 7, such a stop puts the epoch into its incident as a late revoke does.

**Cost.** The first such stop of an epoch writes one entry.

**Tests.** test/cases/authority/stop-under-ended-root-is-in-no-bundle.py.
