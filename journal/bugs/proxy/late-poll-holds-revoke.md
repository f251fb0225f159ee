# An agent's last poll of a finished job held its revoke

Status: fixed.

**Found by** a tester of the clients. An agent polled at another node than the one that began its job, and the job ended while the poll's 202 was on its way.
That poll's permit stayed open as "not followed", until a person settled it.

**Cause.** The proxy listed the root's permits only after the answer, when the job's had closed. Its [memory of recent jobs](known-status-path-hides-new-job.md) is one process's.

**Fix.** The proxy also lists them before it sends a read. If the read asks for the status of a job in that list, its 202 is followed there.

Two other ways were rejected. Following every such 202 at its own URL could start work again, after the revoke. A note belongs to one carrier, so a sibling's poll would miss it.

**Cost.** At a service with `--job-url`, each read first lists its root's permits, unless reads are declared to have no effects.
A silent partition [delays it](../overload/silent-partition-stalls-reads.md). If no list comes by then, the read is sent, and the old race may need a person.

**Test.** `TestAPollAtAnotherNodeThatOutlastsItsJobHoldsNoRevoke` in guard/httpguard.
