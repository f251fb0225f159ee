# A search for a root that had finished found none of its incidents

Status: fixed.

**Found by** a tester of the core. A root finished, and an operator then revoked it. The incident listed it, and `incident list --contains ROOT` found nothing.

**Cause.** The search went by the root's record, which keeps only the first cut. The later revoke is only in the audit log.

**Fix.** For a root that finished or expired, the search reads the keys' cuts on its shard since then. `GetRoot` still gives no `incidentId` for it, since that call must not read the log.

**Cost.** That search reads each block of the shard's log that has a key's cut since the root ended.

**Test.** `TestOnRealProcesses/the_incident_of_a_finished_root`.
