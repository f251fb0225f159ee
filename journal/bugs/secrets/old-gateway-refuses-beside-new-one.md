# The first upgraded MCP gateway stopped those of release 0.6.0

Status: fixed.

**Found by** a tester of the proxy's fixes. Two gateways had one credential file with an unmarked header.

**Cause.** It is that of [the old edge](old-edge-refuses-after-version-rises.md).

**Fix.** The fix is the same. Holding the version back for edges would not have helped, since gateways are upgraded apart from the cluster.

**Test.** [The case](../../../test/cases/proxy/old-gateway-refuses-beside-new-one.py), and `TestAHeaderInDoubtIsMissingOnlyForACallerThatOffersSuchHeaders`.
