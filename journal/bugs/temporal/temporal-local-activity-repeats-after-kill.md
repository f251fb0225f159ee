# A local activity took another's carrier after a crash

Status: fixed.

A tester of the Temporal interceptors killed a worker after a local activity's effect, and sent a signal that started another. The second took the first one's carrier, and the first acted again.

**Cause.** A carrier's name has a count of the run's calls. A local activity runs before its workflow task is recorded, and a task that is run again can hold further events, so the count went out in another order.

**Fix.** A local activity starts only once the task that called it is in the history. The fence ends that task with a signal to a workflow that does not exist, whose failure begins the next. Calls of one task share a signal.

| other option | against |
|---|---|
| a name from a digest of the arguments | An argument with the time or a side effect's value differs in the repeated task. The activity would get a new carrier and act twice, after a plain crash |
| the count and the digest together | A call with the same count and other arguments may be a new call, or the old one with a new time. The worker cannot tell which |
| a timer in place of the signal | The server may hold even the shortest one for a second |

**Cost.** One more workflow task and five events for each task that calls local activities. They lose most of their advantage over ordinary ones.
Names are unchanged, so an activity that runs across the upgrade keeps its carrier.

**Test.** The scenario `local activity after a kill`, in test/integration/temporal.
