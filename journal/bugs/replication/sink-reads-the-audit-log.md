# Any node could read the whole audit log

Status: fixed.

**Found by** a review of what nodes may ask of each other. A sink's node needed no API key to read every group's events over the peer port.

**Cause.** Every node served `ListAuditEvents`, so every group answered every node.

**Fix.** A group gives its log only to the authority's nodes, and a partition also to its own service's.

**Cost.** `ListAuditEvents` at a sink's node is `UNAVAILABLE`. The command line and the Go client ask the authority first.

**Test.** `TestANodeSpeaksOnlyForWhatItHosts`.
