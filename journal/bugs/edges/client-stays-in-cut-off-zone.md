# A Go client never left an edge whose zone was cut off

Status: fixed.

**Found by** a tester of edges. A revoke ended as `STALE_VIEW` after 40 s, while the client's other edge was well.

**Cause.** `STALE_VIEW` did not count as a failure of the edge, since a node had answered. But that node was the only one that the edge could reach.

**Fix.** It counts like `UNAVAILABLE`.

**Cost.** While the whole authority is down, a client with several edges moves once a second.

**Test.** test/cases/edges/client-stays-in-cut-off-zone.py.
