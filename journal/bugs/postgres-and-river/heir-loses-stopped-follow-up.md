# A unique River job that passes to a live duplicate completes without its follow-up

Status: fixed, by [refusing unique jobs](../../river-jobs-are-unique-by-key.md). The rest of this entry is from before that.

**Found by** a tester of the connectors. Two agents inserted one unique job with equal arguments. Its first resumable step scheduled a follow-up, and its second step failed before `Act`. The first agent was then stopped. The job passed to the live agent's duplicate, acted and completed, but its follow-up was cancelled and never inserted again. Nothing reported an error for the live agent's job. The guide says that such a job passes to the next live parent, and a stop must leave a live sibling's work whole. If the first step fails instead, the follow-up runs.

**Cause.** `orHeir` clears River's record of the steps only if the heir's arguments differ. But a finished step's follow-up is a child of the stopped carrier and ends with it, whatever the arguments are. The heir skips that step.

Release 0.6.0 has no heirs, and by its code cancels the whole job. The job that completes in part is new since then.

**Tried.** Clearing the steps for every heir runs the step that inserts the follow-up again. It also repeats whatever else the finished steps did, such as a reservation, and `TestAnHeirResumesOnlyWithTheSameArguments` fails. River records only the last finished step, so one step cannot be repeated alone.

To cancel such a job, as 0.6.0 does, would lose the live parent's effect as well as its follow-up. A fix needs the row to record its steps' follow-ups, so that the heir can insert them again. That has not been tried.

**Test.** [The case](../../../test/cases/connectors/heir-loses-stopped-follow-up.py).
