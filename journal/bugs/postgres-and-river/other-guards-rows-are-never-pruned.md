# The table of attempts grows for ever if the admitting service has no DB

Status: open.

**Found by** a tester of pgguard. A process had one `DB`, and ran its transactions under the guard of another service, which had none. All 20 attempts settled, and `Prune` deleted none of their rows. A River queue whose `Fence.Guard` is of one service and whose jobs use another service's `DB` likewise left one row for each job. Each row holds the result's body, and nothing is logged.

**Cause.** Only a `DB` of the admitting service prunes a row. Release 0.6.0 pruned these rows without knowing whether their permits had settled, and so [lost commits](other-services-prune-voids-commit.md), which is worse.

**Why it is open.** The key of the `DB` need not have the role that lists the other service's permits, and that service may be in another cluster. The transaction has ended before its permit settles, and a row's age proves nothing. A fix needs a new way for the guard to tell the `DB` what has settled, which has not been tried. Until then, `pgguard.Open` for the admitting service prunes the rows.

**Test.** [The case](../../../test/cases/connectors/other-guards-rows-are-never-pruned.py).
