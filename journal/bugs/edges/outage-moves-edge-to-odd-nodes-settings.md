# A short outage moved an edge to one odd node's settings for good

Status: fixed.

**Found by** a tester of the fixes to edges. Release 0.6.0 did not have it. One of three sinks had another upstream, and the other two were down for some seconds.

**Cause.** An edge had begun to prefer the nodes that answer, and kept its settings for as long as any of those offered them.

**Fix.** Among the nodes that answer, the edge takes the settings that most of them offer.

**Test.** test/cases/proxy/outage-moves-edge-to-odd-nodes-settings.py.
