# The test of a node that is behind failed on a crowded machine

Status: fixed.

**Found by** the race stage of CI, at a load average of 400. `TestNoBacklogGrowsAtANodeThatIsBehind` got `OUTCOME_UNKNOWN` for a call that should have been held back. It failed 45 times in 192 under that load.

**Cause.** The test was wrong. It makes one of three fake nodes look behind. When a probe of that node was late, the client rightly sent the call to another, which nothing held back.
Two guesses were wrong: the stream had not broken, and no marker's answer had replaced the planted one.

**Fix.** The test's service has only that one node. Its assertions and times are unchanged, and it still fails if `holdsBack` never holds.
