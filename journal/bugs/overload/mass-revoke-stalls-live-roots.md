# A mass revoke on few cores caused elections, and live roots got STALE_VIEW

Status: fixed.

**Found by** a tester of overload. 40,000 roots were revoked by label on two cores.

**Cause.** Each shard applied hundreds of cuts in a turn, which outlasted an election timeout. A view counts only once its partition has applied the whole feed, and the feeds held more than a lease's worth of fences.

**Fix.** Cuts enter the log in small lots, as fast as their fences are applied, and evidence rests while the cores are crowded. [The entry](../../a-mass-revoke-in-lots.md) has the design and the runs.

**Test.** `TestALoneFenceFollowsOnlyAFewOfAMassRevokes`, and the case `stress/mass-revoke-stalls-live-roots`.
