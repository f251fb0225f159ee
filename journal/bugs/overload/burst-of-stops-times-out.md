# A burst of stops under one large root mostly timed out

Status: fixed.

**Found by** a tester of [the turns that stops take](many-stops-stall-other-roots.md), before their release. 600 callers stopped 1,200 of a root's 9,800 carriers. 1,088 calls got `OUTCOME_UNKNOWN`, and carriers acted until their stops were made. 0.6.0 acknowledged all in 5 s.

**Cause.** Such a root got two stops in each entry, so the queue outlasted the calls. Each stop also put every carrier of the root in a map, to find the stopped one's family.

**Fix.** A turn is eight times as large, and the search for a family remembers only parents.

**Attempts that failed.** With a turn 32 times as large and the old search, 706 stops were acknowledged, and other roots got `STALE_VIEW` again. With no turns at all, 743 were, which showed that the search was too slow as well.

**Cost.** On a crowded machine the burst takes 7 s, where 0.6.0 takes 3 s. Under a lasting flood of stops, another root's slowest revoke took 2.7 s, against 0.3 s in an earlier run with the small turns. A stop that a node sends again still takes a place of its own, so a larger burst can still get `OUTCOME_UNKNOWN` or `OVERLOADED`.

**Test.** `TestATurnHoldsManyStopsOfALargeRoot`, and the case `disks/burst-of-stops-times-out`, which was right in three runs of three.

`TestTheStopsOfALargeRootTakeTurnsWithOtherRoots` failed with the larger turn, since its 60 stops hardly filled more than two. It now sends six turns of stops, and another root must be answered within three, where it allowed seven of the small ones.
