# Stopping one root's carriers stalled all other roots

Status: fixed.

**Found by** a tester of overload. 800 callers stopped the 10,000 carriers of one root. Other roots' effects got `STALE_VIEW`, their revokes took up to 13 s, and the terms rose by 10.

**Cause.** A stop reads its root's whole manifest and all of its earlier stops, but was queued at the cost of one cut. One entry held hundreds, and the leader sent no heartbeat while it applied them.

**Fix.** A new stop waits for a turn before it is planned. The stops under way may together read about 130,000 carriers, and roots take turns. Cuts and renewals do not wait in that queue. A root may have 4,096 stops waiting, and further ones get `OVERLOADED`, except those that another shard passes on.

**What was set aside.** A running sum and an index of children would make a stop cheaper, but the sum decides `TOO_LARGE` in `Apply`, and would have to survive restarts. A higher cost in the scheduler would have made entries small, but a cut would still have waited behind every stop.

**Cost.** A root with 10,000 carriers gets about a dozen stops in each entry. The first bound allowed two, which [was too few](burst-of-stops-times-out.md).

**Test.** `TestTheStopsOfALargeRootTakeTurnsWithOtherRoots`, and the case `stress/many-stops-stall-other-roots`. In its one run with this bound, on a crowded machine, no other root got `STALE_VIEW`, none of their calls took over 2.7 s, and no term rose.
