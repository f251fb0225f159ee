# With one broken link, `status` called a serving node silent

Status: fixed.

**Found by** a tester of the operator's tools. The link between a sink and the node that answered `status` was broken. It said that the sink "does not answer" and that its partition had no leader, and `replace --dead` passed.

**Cause.** Probes go straight to each node, and the nodes that answered were asked to try only each other.

**Fix.** They also try those that the asking node has not heard. Such a node "runs, but does not answer" the asker. Its groups are not called leaderless, and it cannot be replaced or removed until the link is mended or it is stopped.
`set-address` is not refused, since that is how a link may get mended.

**Cost.** One more round of probes while a node is silent. A first attempt made it after the wait for that node. `status` then took half a second longer, which failed `TestNothingStandsBeforeTheCut`. Now the two overlap.

**Slow links.** A tester of this fix found that `replace --dead` still passed if the other nodes' links took 200 ms each way, since they waited only a third of a second.
Before a change takes a node for stopped, they now try it for 2 s, while the asking node does. That takes up to 1 s more if one of them falls silent meanwhile. `status` keeps the short wait.

**Limit.** Only the links within groups, and those of the asking node, are tried. Calls take a detour around any other.

**Tests.** `TestANodeThatOnlyOthersReachIsNotTakenForDead`, `TestANodeThatOthersReachSlowlyIsNotTakenForDead`.
