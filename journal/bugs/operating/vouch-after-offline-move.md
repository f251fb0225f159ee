# `node vouch` could not reach a node that was moved with `--offline`

Status: fixed.

**Found by** a tester of the operator's tools. Two machines came back at new addresses, and the third was lost. The vouch dialled the old address,
and the map could not get the new one until the vouch had brought the control group back.

**Cause.** A call for one node went only to its URL in the map.

**Fix.** Such a call of the Cluster service prefers a URL that the client was given, and at which that node has answered. The command connects through the node's own URL in the cluster file first.

I first did that for every call to a named node. A given URL can be one service's own port, so effects of another service were sent there and refused.
`TestRollingUpgradeUnderLoad` showed it.

**Cost.** None.

**Test.** `TestAVouchReachesANodeThatWasMovedOffline`.
