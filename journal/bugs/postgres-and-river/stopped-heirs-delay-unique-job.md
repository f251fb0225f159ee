# A unique job spends a second on each stopped duplicate

Status: fixed.

**Found by** a tester of the connectors, with River. Sixty helpers of one team and then a live agent inserted a unique job, and the team was stopped. After 20 s the live agent's job had been snoozed 19 times and had not run. Under a revoked root, a job with 600 parents had passed 20 of them in 20 s, although such a job is to be cancelled when its turn comes (R1). By the code, every further duplicate gets `KEY_REUSED` meanwhile.

**Cause.** `orHeir` takes one heir for each delivery, without asking whether it has ended, and each snooze waits for River's next poll. The list has no bound, and each new parent rewrites all of it. With 600 parents the row's metadata had 183 kB, the table had grown to 46 MB, and an insert took three times as long.

Release 0.6.0 has no heirs, so it cancels the job at its first turn, and loses the live agent's duplicate. The wait and the growth began with 39b54ed9.

**Fix.** One delivery skips every heir that the sink says is revoked. The last heir always gets its turn, so a job is still cancelled only after a read of its row that follows the refusal of its last carrier. A row keeps at most 200 heirs, which is about 60 kB without their arguments.

**Cost.** Two calls to the sink for each heir that is looked at. [A duplicate beyond the bound](late-duplicate-leaves-no-heir.md) is not kept.

**Test.** [The case](../../../test/cases/connectors/stopped-heirs-delay-unique-job.py).
