# A rebound carrier's poll held its new root's revoke

Status: fixed.

**Found by** a tester of the clients. A rebound carrier began a job, and polled it at another node. The poll's permit stayed open as "not followed", until a person settled it.

**Cause.** The proxy [looked for the job](late-poll-holds-revoke.md) among the birth root's permits. A permit is filed under the root that admitted it.

**Fix.** If a read's own attempt is not in that list, the proxy lists all the service's permits before sending it. It keeps those of the same birth root or the same tenant.
The poll is then followed as a job, so it holds its own root's revoke until the job ends.

Listing only the root that admitted the poll would miss a job that began between two rebinds.

**Cost.** At a service with `--job-url`, each read of a rebound carrier lists all open permits, unless reads are declared to have no effects. Reads that wait together share one list.

**Test.** `TestAReboundCarriersPollAtAnotherNodeHoldsNoRevoke` in guard/httpguard.
