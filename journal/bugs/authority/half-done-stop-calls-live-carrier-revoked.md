# A stop stayed half done for good, and its carrier went on committing

Status: fixed.

**Found by** a tester who followed leads from a reading of the code. The shard of a carrier's second root was down during its stop, and nobody repeated the call. A rebind then called the carrier revoked, while it acted and its finish was dropped.

**Cause.** The home shard passed the order on only when a root asked for a release, and a birth root whose revoke is over asks for none.

**Fix.** The shard stores the carriers with an order, and each leader passes those on until every holder has answered (`stoporders.go`). A finish goes to the holders, which know whether they have stopped the carrier.
The rebind still gets `REVOKED`, because it can never succeed, but its message says that the stop is under way.

**Cost.** The list needs version 7. An older order is passed on when its stop is repeated, or a root asks for the release.

**Tests.** [The case](../../../test/cases/leads/half-done-stop-calls-live-carrier-revoked.py), `TestANewLeaderPassesOnAStopOrder` and the simulator's `onlyAnEndedHomeIsAsked`.
