# A unique job never passes to a duplicate beyond its 200th heir

Status: fixed, by [refusing unique jobs](../../river-jobs-are-unique-by-key.md). The rest of this entry is from before that.

**Found by** the fixer of [the unbounded list of heirs](stopped-heirs-delay-unique-job.md). If the job's first parent and the next 200 are all stopped, the job is cancelled, although a later parent is live.

**Cause.** The heirs are in the row's metadata, which each new heir rewrites, so their number has a bound. Release 0.6.0 keeps no heir, and loses the job at the first stop.

To refuse the later inserts would break a job that many live parents share, which works in 0.6.0. A table of heirs would need no such bound, and has not been tried.

**Test.** [The case](../../../test/cases/connectors/late-duplicate-leaves-no-heir.py).
