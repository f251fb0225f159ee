# A request that needed two archived epochs was never answered

Status: fixed.

Found by the simulator's seed 3000000079, after another fix had shifted its history. A repeated `Reauthorize` got `OUTCOME_UNKNOWN` for as long as it was sent.

**Cause.** It needs two epochs back from the archive. Each recall took longer than a recalled epoch stays, so the first had left again when the second came.
That seed recalls in pieces of one byte. A real cluster would need a large epoch or a slow store, and a short `--archive-after`. I first suspected the fix that I was testing.

**Fix.** A recalled epoch does not leave while a request that needs it waits. It costs nothing.

**Test.** `TestSlowRecallScripts`, and that seed.
