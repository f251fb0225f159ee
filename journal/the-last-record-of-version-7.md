# The last record of version 7

**Method.** A tester who wrote none of the fixes recorded what clients sent and got back on babf89f1, and judged it by rules that were written from the promises.
Each run had real nodes and edges. The eight runs covered limited keys, a proxy without a resolver, waits for the archive, stops with rebinds and seals, five replicas, bad disks, repair and moves, an upgrade from 0.6.0, and two restores.
Later commits change only `pgguard` and the adapters for LangGraph, which this load does not use. Two of the runs were repeated after the last fix, on c9636633, with 181,240 calls, 75 faults and no report.

**Result.** The record has 914,974 calls and 246 faults. No effect was lost or doubled, none came after an acknowledgement, and both restores matched the record. The checker caught all 13 faults that were planted in one record.

Three calls got `SUSPENDED` where the manual promises `REVOKED`. In each, a rebound carrier called a suspended service within 1 ms of its stop's acknowledgement, and got `REVOKED` within 90 ms. None had an effect, and 88 directed tries did not repeat it.

**Limits.** The rules allow effects for one lease after a wait's first kept revoke, which is [an open bug](bugs/archive/kept-revokes-root-acts-on-old-view.md).
The load has no loss of unsynced writes, wrong clocks, redirects or S3 store. Its checker is not part of this repository.
