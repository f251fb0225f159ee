# Each cut of a root gets its own answer to a release

## The problem

A child is rebound from root A to root B. Its parent is stopped under A, and that stop's certificate rightly calls the child `rebound` to B. B is then revoked, and then A.
A's certificate also said "rebound to B", which [must name a live root](rebound-to-a-live-root.md).

The home shard kept one answer for each root and carrier, "once and for good". That rule is older than [stops](stopping-one-carrier.md), when a root had one cut. Every later cut got the first stop's answer.

The known issue understated it. Tests of the whole kind failed in these ways too:

- A later stop of the grandparent named B, also where the child had moved on to a live root C.
- A named B after B had stopped the child.
- If B was cut and still had the child's permit open, A was acknowledged at once. If that permit was then abandoned, A's final certificate said `rebound`, and not `indeterminate`.

## Why nothing caught it

The simulator met the bug all the time, and its checker excused it. It compared the holder's cut with the first request that could have taken the carrier from the root, and not with the cut that was certified.
With that comparison put right, the old code failed 4 of the fixed seeds before the tests gave up, 2 of the 12 storms with suspensions, and one old script.

`stop.pml` asserted that the holder was live only where an answer was decided, and not where one was used again. The independent check asked only that some certificate settles the carrier.
All three had copied the design's rule, and not the promise. Each now has a planted fault for it.

## The options

| option | verdict |
|---|---|
| Renew the answer at the root's revoke | The first idea. A wider stop still gets the old one (`RENEW_AT_REVOKE`) |
| Drop the answer at each cut | A pending stop may have heard that B is live, and apply that after the drop (`CLEAR_AT_CUT`). An adopted carrier's home shard does not see the cut at all |
| Call the carrier ended once the named holder is cut | It may have another holder, or an open permit (`SETTLE_ON_RENEW`) |
| Store an answer for each cut | Sound, by reasoning. But the answers are in the birth root's record, which each release rewrites, and would grow as stops times shared carriers |
| **Store the latest answer, and which cut it was for** | Chosen |

Only the last was built. The flags are mutants of [model/answers.pml](../model/answers.pml), and each has a violation. The design has none in 99,602 states.

A stop's request has the index of its entry in its shard's log. An answer serves the cut that asked and every earlier one, since a holder that was live later was live then too. "Ended" serves all.
The root's own revoke comes last and sends no index, so a root without stops writes the same bytes as before.

A pending stop may so get a newer answer after a change of leader. Nobody can tell, since a certificate has only releases that are in committed evidence, and those never change.
[Holders that were named](../internal/core/authority/holders.go) for an early acknowledgement count as the revoke's answer, even if a pending stop takes them first.

## On real processes

A throwaway test rebound a child to two roots, stopped its parent, and then stopped two more ancestors and revoked the three roots in random order.
It ran once for each build, for a minute, with three shards, an archive, and 13 kills and pauses of the authority's nodes.
With the old code, 65 of 144 such families got a certificate that named a revoked holder. With the new, none of 124 did, and every cut was acknowledged.

## The price

A cut after a stop now pays what a first cut pays: an entry at the home shard, a question to the holder's shard, and a wait for a holder that is cut and has not drained. This was not timed.
