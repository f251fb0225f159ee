# A request without a token lands after a suspension if its node pauses briefly

Status: fixed.

**Found by** a tester of the proxy. A request without a token was under way at a node's own proxy. The node was paused for the first 5 s of the service's suspension. The command succeeded after 12 s, when the node had been back for 7 s. The request then landed, and its caller got 201. The promise excepts only a request that lost its caller or its proxy, or timed out.

**Cause.** `OutlastPasses` polled only the nodes that answered its first survey, on the ground that a proxy that lives reports to another. A node's own proxy reports only to that node, which was never asked again.

Release 0.6.0 has it too, since it waited for no such request.

**Fix.** Every node is asked again once the leases have ended, and in each later round.

**Cost.** While a node is silent and a request is under way, each round takes a second longer.

A node that stays silent is [another bug](silent-proxy-escapes-suspension.md).

**Test.** [The case](../../../test/cases/proxy/briefly-paused-proxy-escapes-suspension.py).
