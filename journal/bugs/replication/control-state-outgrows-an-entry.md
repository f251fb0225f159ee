# The control state could outgrow an entry

Status: fixed.

**Found by** reading each caller of `Propose`, which panics on an entry of over 63 MiB.

**Cause.** Each change of the control group proposes the whole state. Its parts have limits, but 250 services with their earlier lists of headers could pass that size, and each leader would panic in turn.

**Fix.** A change that grows the state past 32 MiB gets `TOO_LARGE`, unless it revokes a key.

The other proposers have bounds, so `Propose` keeps its assertion: a scheduler's entry has about 1 MiB and one request of at most 8, an atomic service's 4 MiB and one effect's 32,
a leaf is within its manifest's 48, and [a recall comes in pieces](../archive/recall-of-large-epoch-crashes.md).

**Test.** `TestAFullStateTakesNoNewKeyAndStillRevokesOne`.
