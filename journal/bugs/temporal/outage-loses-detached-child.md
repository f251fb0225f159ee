# A workflow that completes during an outage of the authority never starts its detached child

Status: fixed, by [starting such a child in its own task](../../a-detached-child-starts-in-its-task.md). The rest of this entry is from before that.

**Found by** a tester of the connectors. A workflow started a child with the policy `ABANDON`, slept for 2 s and completed, while the authority was paused. The parent completed with no error, and the child never existed. Nothing was revoked or suspended. Go and TypeScript both do this. Without the outage the child runs, as it does in plain Temporal, which records the start in the parent's first task. It first showed on a crowded machine, where a looping TypeScript workflow that gave each start 1.5 s lost 2 of its 21 children. An outage should only delay a live root's work.

**Cause.** The child's start is held until `rootfenceSpawnChild` has returned. [The fix for a suspension](suspension-loses-detached-child.md) counts a child as overdue only once its spawn has got `SUSPENDED`. A spawn that is still under way, or is being retried, is not counted, so the close drops the held start.

Release 0.6.0 has it too.

**Tried.** In Go, counting every held start as overdue made a run with no suspension and no outage [lose an accepted signal](detached-childs-start-loses-signal.md), if it started a child in its last task. Without that change the same workflow read its signal.
Counting only the starts that were held in an earlier task has not been tried. By the code, the close would then wait for a task that the unanswered spawn keeps open, so a slow authority would make a run lose signals for seconds.

**Test.** [The case](../../../test/cases/connectors/outage-loses-detached-child.py).
