# A duplicate whose scope forbids a unique job keeps it from later duplicates

Status: fixed, by [refusing unique jobs](../../river-jobs-are-unique-by-key.md). The rest of this entry is from before that.

**Found by** a tester of the connectors, by reading. Three agents inserted one unique job, and the first was stopped. The job passed to the second, whose scope forbade its kind. Each attempt got `FORBIDDEN`, and River discarded the job, although the third agent could have run it.

**Cause.** An insert does not check the parent's scope, and `orHeir` passes a job on only after `REVOKED`. Release 0.6.0 keeps no heir, and loses the job at the stop.

No fix has been tried. A worker's wrong API key gets `FORBIDDEN` too, and must not use up the heirs. The inserter's check that an earlier carrier is still live would also have to know of scopes.

**Test.** [The case](../../../test/cases/connectors/forbidden-heir-loses-unique-job.py).
