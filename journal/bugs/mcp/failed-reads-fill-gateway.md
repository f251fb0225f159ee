# Failed reads use up a long-lived root's permits

Status: fixed in part.

**Found by** a tester of the MCP gateway. Under `--reads-have-no-effects`, each of 8,800 carriers of one root made a read that a stdio server answered with -32603. The service had one partition, and the carriers did not finish. From about the 8,190th, the root's requests were refused, and its tool calls still were after 15 quiet seconds. The refusal says to slow down and try again, which does not help. Another root was still served.

**Cause.** `outlastRead` keeps one spare open for each such carrier until its next fence, with no bound. The spares count against the sink's limit on a root's open permits.

Release 0.6.0 does not have it, since a spare ended with its read.

**Fix.** A root's own process with over 4,096 such spares ends at its first quiet moment, and the spares end with it. To end the oldest spare instead would let its read's helper act after an acknowledgement.

**Still open.** The root's carriers [lose their state](../../../test/cases/connectors/failed-reads-end-siblings-server.py) with that process.
The spares still pile up at [a shared process](../../../test/cases/connectors/failed-reads-fill-shared-gateway.py), which is never killed, and while a task or a helper keeps a root's own.

**Test.** [The case](../../../test/cases/connectors/failed-reads-fill-gateway.py).
