# A rebound duplicate of a unique job stops counting once the job has completed

Status: fixed, by [refusing unique jobs](../../river-jobs-are-unique-by-key.md). The rest of this entry is from before that.

**Found by** a tester of the connectors, with River. Two agents inserted a unique job, and the second was rebound together with its duplicate. The job completed under the first agent's carrier. The second agent then inserted the job again, which made a second row, and that row acted too, under the new root. Nothing was stopped or revoked. The same insert is a duplicate if it comes before the job is worked. The River guide says that a duplicate whose carrier was rebound together with its parent still counts for that parent's inserts.

**Cause.** `holds` looks at the row's own carrier and at `waitingHeirs`, which returns none for a row that is finalized. A completed row still counts for uniqueness, but its heirs no longer tie it to their new root.

Release 0.6.0 keeps no duplicates and counts no rebound job, so it cannot be asked the same question.

**No fix was tried.** This mechanism is past its third fix, so it needs a new design and not another patch.

**Test.** [The case](../../../test/cases/connectors/finished-job-forgets-rebound-duplicate.py).
