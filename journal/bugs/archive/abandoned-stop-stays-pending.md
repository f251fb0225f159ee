# With the store down, a stop with an abandoned permit stayed pending and named no wait

Status: fixed in part.

**Found by** a tester of the archive. A carrier with moved rows was stopped, and its permit abandoned. The stop said only that it waited "for its evidence to be committed".

**Cause.** Only final evidence makes a cut forced, and a partition gives interim leaves until it has read the moved rows. No wait stood for those.

**Fix.** Such a leaf is a wait with the step `archive`, and the refusal of the certificate names the archive too.

**Open.** The stop still turns `FORCED` only when the store is back. That needs a leaf which proves no rows, as for [the certificate of an acknowledged stop](../../../test/cases/archive/stop-waits-for-moved-rows.py).

**Test.** [The case](../../../test/cases/archive/abandoned-stop-stays-pending.py).
