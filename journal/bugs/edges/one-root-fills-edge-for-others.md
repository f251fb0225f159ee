# Through an edge, a runaway root got about half of another root's calls refused

Status: fixed.

**Found by** a tester of edges. One root kept 400 commits of 256 KiB under way, and 43% to 60% of a quiet root's calls got `OVERLOADED`.

**Cause.** The edge's client had 64 MiB for each group, which went to whoever came first. The fair bound at the edge's door was twice that, so it never refused anything.

**Fix.** The group's room is divided by the rule of package `share` (client/room.go). The door already knows what each root holds, so the client keeps no second count.

**A first attempt fell short.** With that alone the quiet root was never refused, but it waited for seconds behind the flood in the link's queue. A root's only call now passes the others there, and [the queue has a bound in time](../overload/edge-keeps-stale-calls.md).

**Cost.** One root can hold 32,768 calls or 32 MiB for one group at an edge, which is half of what it could.

**Test.** test/cases/edges/one-root-fills-edge-for-others.py, which needs a heavy load, `TestAFloodLeavesOtherRootsRoomInAGroup` and `TestAQuietRootsCallPassesAFlood`.
