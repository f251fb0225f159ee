# Another partition's outage stalled a rebound carrier's reads for 15 s

Status: fixed in part.

**Found by** a tester of the clients, at a service with `--job-url`. No release had this bug.

**Cause.** [The list before a read](../proxy/late-poll-holds-revoke.md) stops waiting for a silent partition once it has the read's own attempt. A rebound carrier's was never in it.

**Fix.** [Its list now has that attempt](../proxy/rebound-poll-holds-revoke.md). The tester's read took 2 s, and that of a carrier that is not rebound still takes 1 s.

**What is left.** A list cannot be asked of one partition. By the code, a read waits 16 s if no list has its attempt, as when that is past a partition's first page of 1,000.
The list after a poll's 202 waits about 12 s for every partition, as it did before. The guide has these delays.

**Test.** The tester's script, run by hand. `TestAReboundCarriersPollAtAnotherNodeHoldsNoRevoke` covers the cause, and measures no time.
