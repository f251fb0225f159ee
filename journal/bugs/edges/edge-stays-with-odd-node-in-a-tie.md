# While one sink is down, another's restart moves an edge to the third sink's odd upstream

Status: fixed.

**Found by** a tester of the edges. One sink's node.json had another upstream, as a trial, and the edge served as the other two sinks did. One of those two was stopped for good, and the other restarted. The service came back, and 10 s later the edge still sent 10 of 10 writes to the trial's upstream, where they committed. Without the restart it sent none there.
This is what is left of the bug in which an outage moved an edge to one odd node's settings.

**Cause.** `adoptOffers` in internal/server/edgeproxy/offers.go leaves out silent nodes before it counts, so the edge takes the odd offer while only that node answers. Afterwards `commonest` sees a tie, which keeps the offer in force. The silent node's offer is not used to break the tie.

An edge of 0.6.0 stays with the first upstream, so this is a regression.

**Fix.** The last offers of silent nodes break a tie among the nodes that answer.

**Test.** [The case](../../../test/cases/proxy/edge-stays-with-odd-node-in-a-tie.py).
