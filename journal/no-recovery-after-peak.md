# A crowded cluster does not recover from a peak

Found by a tester of overload. With 1,000 clients and nodes on 4 cores, almost nothing was confirmed after a peak of 5 s. It also collapsed in some runs with no peak.

**Cause.** By reading: a batch's deadline counts from when the node reads it, so the node works for callers that have gone, and their retries keep its sockets full.

**Open.** No fix was tried. A batch could carry its deadline, or a client could bound what it has unanswered at a late node.
test/cases/overload/no-recovery-after-peak.py shows it.
