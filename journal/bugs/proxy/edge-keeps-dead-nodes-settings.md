# An edge kept the settings of a node that was down

Status: fixed.

**Found by** a tester of the proxy. After `sudo` was taken out of `allowParameters`, the running nodes refused it and the edge passed it on.

**Cause.** A proxy stayed as it was while any node offered it so, and a silent node's offers stood without a limit.

**Fix.** A silent node's offer counts only if no node that answers has a usable one. The edge weighs the offers again whenever a node falls silent or returns. Dropping all silent offers would have ended replays at an edge that is cut off.

**Cost.** Where nodes offer different settings, one failed poll can move the edge to another node's, [until most nodes answer again](../edges/outage-moves-edge-to-odd-nodes-settings.md).

**Test.** test/cases/proxy/edge-keeps-dead-nodes-settings.py.
