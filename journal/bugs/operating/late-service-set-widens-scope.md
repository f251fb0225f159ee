# A late attempt of SetService brought back a withdrawn scope

Status: fixed.

**Found by** a tester who delayed a client's link to its edge by 4 s. A `DELETE` that the narrowed scope had refused reached the API 7 s later.

**Cause.** It is that of [the paused edge](paused-edge-undoes-later-change.md), whose entry also has the fix and its cost.

**Test.** The case `leads/late-service-set-widens-scope`.
