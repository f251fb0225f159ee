# A finish that got `SUSPENDED` is in a certificate

Status: fixed.

**Found by** a tester of the core, five times in one recorded run. A carrier was rebound, and its new root was suspended. Its only `FinishCarrier` got `SUSPENDED`, with "this attempt did nothing", and its birth root's certificate then marked it `finished`. docs/api.md promises that an attempt which gets `SUSPENDED` did nothing. The mark changes no bucket.

**Cause.** `FinishCarrier` in internal/server/authorityapi/stops.go records the finish under the birth root first, and then passes on another root's `SUSPENDED`.

0.6.0 made the same mark, but answered `OUTCOME_UNKNOWN`, which was true.

**Fix.** At version 7 every root of a rebound carrier is first asked whether it would refuse, and none records the finish if one is suspended. A suspension that comes between the two rounds gives `OUTCOME_UNKNOWN`, as any does below version 7.

**Cost.** A rebound carrier's finish takes two rounds. Any other takes one, as before.

**Test.** [The case](../../../test/cases/record/suspended-finish-is-certified.py).
