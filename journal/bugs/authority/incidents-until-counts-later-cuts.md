# A list of incidents until a time counted later cuts

Status: fixed.

**Found by** a tester of the core. With 3 cuts before `untilMs` and 20 after it, the incident had 20 roots.

**Cause.** The index has only a run's first and last times, and a shard gave its whole run if the first was early enough.

**Fix.** For a run that ends too late, the shard reads its block of the audit log and counts the cuts. Counting whole incidents would have been simpler, and would have changed what the field means.
The first fix missed the search for a root, which looks its incident up by another way.

**Cost.** Such a list may read a block from the archive. A leader of 0.4.0 still answers as before.

**Test.** `TestOnRealProcesses/incidents_until_a_time`.
